"""Usage: restored_results_program.py TEXT

Adds TEXT to two files of the working directory, through libraries that create a missing file."""

import sqlite3
import sys
import zipfile

with zipfile.ZipFile("members.zip", "a") as archive:
    archive.writestr(sys.argv[1], sys.argv[1])
database = sqlite3.connect("rows.db")
with database:
    database.execute("create table if not exists rows (text)")
    database.execute("insert into rows values (?)", sys.argv[1:])
database.close()
