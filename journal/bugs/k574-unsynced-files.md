# K574: a power cut after a confirmed command left empty or old files

- **Found by** an independent tester (a model). All 20 new `store.toml` were empty. On btrfs, a repeated `set-budget` took the old budget for an edit.
- **Cause.** Store files were written without fsync for speed, and new directories were never synced.
- **Fix.** Files and directories are synced before the command records or reports them: one by one up to 500 paths, and with one `syncfs` above that.
- **Test.** `tests/admin/test_synced_files.py` compares every path that 13 commands change with what was synced.
- **Cost.** `init` with 12,000 stores took 7.1 and 13.5 s, against 4.7 and 9.6 s, in alternating runs on a busy shared machine. With 200 stores the difference was within the noise.
