"""What unmodified programs cost the primaries."""

import subprocess


def count_requests(store, script):
    """Returns the output of the shell `script` on node 1, and the requests that it caused."""

    def sum_counters():
        return sum(node["requests_served"] for node in store.get_status()["nodes"])

    previous_count = sum_counters()
    output = subprocess.check_output(["sh", "-ec", script], cwd=store.mounts[1], timeout=120)
    return output, sum_counters() - previous_count


def test_hot_file_costs_no_request_for_each_process(start_store):
    store = start_store()
    (store.mounts[0] / "flat").write_bytes(b"field\n")
    output, request_count = count_requests(store, "for i in $(seq 64); do cat flat & done; wait")
    assert output == b"field\n" * 64
    assert request_count <= 16


def test_find_and_rm_visit_only_the_shards_of_small_directories(start_store):
    store = start_store()
    directory_count = 20
    for index in range(directory_count):
        directory = store.mounts[0] / f"tree/{index // 5}/{index}"
        directory.mkdir(parents=True)
        for name in "abc":
            (directory / name).touch()
    output, request_count = count_requests(store, "find tree -type f")
    assert len(output.split()) == 3 * directory_count
    # Visiting all shards would cost 192 requests for each directory.
    assert request_count <= 10 * directory_count
    assert count_requests(store, "rm -rf tree")[1] <= 30 * directory_count
    assert not (store.mounts[2] / "tree").exists()
