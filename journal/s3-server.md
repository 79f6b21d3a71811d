# The S3 server

## Threads and libraries

An unused endpoint must cost nearly nothing, because 1,000 daemons of 64 MiB run on one machine.

A thread for each connection, with Beast's blocking calls, would have been the shortest code, but 64
workers with 10 connections each are 640 threads. Beast's asynchronous streams would have added a second
coroutine type. Both were only reasoned about. The server uses Beast's parser alone, in the executor's
own tasks and on the existing I/O threads. Unused, it is one listening socket and a share of 1/512 of the
memory budget.

MD5 and SHA-256 come from OpenSSL. Merely loading `libcrypto.so` raised an empty program's private dirty
memory from 104 to 516 KiB, so the daemon links the static archive and calls the low-level digest
functions, which OpenSSL 3 deprecates.

pugixml was the first choice for XML, and was dropped before any code was written: it is lenient by
design, and its text values are C strings, so a key with `&#0;` could be cut short and delete another
object. Expat rejects that document.

## Slow clients

A GET's data arrives under the credit of the pool that the mount also uses. A program that opens 30
downloads and reads them one by one would hold all of it. So the endpoint has a pool of its own, and a
connection that waits for its client for 100 ms returns its buffers: a download drops them and reads
again later, and an upload writes what it has. The cost is that a client slower than about one buffer in
100 ms has its readahead fetched several times.

## Speed

On a quiet machine, with 16 clients, large PUTs reached 106% of the mount and GETs 128%, and 4 KiB
operations 3.7 to 6.1 times SeaweedFS. I had expected MD5 to keep the PUTs near 80%; with many streams
it did not show. Two cases miss their targets:

- One stream PUTs 402 MiB/s, 69% of the mount. MD5 alone allows 640, and a connection receives and hashes
  in turn. Overlapping the two was not built. An ETag that is no MD5 would remove the limit, but rclone
  and others verify uploads with it.
- With 64 clients, HEAD is only 1.8 times SeaweedFS: its rate more than doubles from 16 clients, and
  Mayfly's rises by 18%. The cause was not profiled.

A small GET takes its data from the lookup's reply; that change was not timed by itself. A small PUT is
three replicated mutations (create, write, link). One combined request was not built.

The first SeaweedFS runs failed with status 500: a new master pauses for 15 s before it creates further
volumes. The benchmark waits for that, untimed.

## Clients

The signature tests use the examples of Amazon's API reference (header, presigned URL, signed chunks with
a signed trailer). Conditions, markers and the late error of a completion follow the API model's
documentation in botocore.

The cluster tests passed with Debian's boto3 1.26, AWS CLI 2.9 and rclone 1.60, and with conda-forge's
boto3 1.43, AWS CLI 2.36 and rclone 1.73. A wrong guess: current boto3 would send `aws-chunked` bodies.
It does so only over HTTPS, so the test forces it. One run through a proxy that logged the headers, with
a 70 MB file read back each time, showed what is really sent:

| Client | Body |
|---|---|
| boto3 1.43 through TLS, five algorithms | Unsigned chunks with a trailing checksum |
| AWS CLI 2.36 through TLS, and its CRT client over HTTP | The same, with a full-object CRC64NVME |
| pyarrow (AWS SDK for C++) over HTTP | The same, with CRC64NVME for each part |
| MinIO client | Signed chunks, or unsigned ones with a CRC32C trailer |

The fuzzer feeds the HTTP, signature, `aws-chunked`, range and XML parsers, and checks that a body does
not depend on how the request is split. It found nothing in 1.8 million inputs under ASan and UBSan.
