import os
import subprocess

from fedbandit.simulation.demo.process_tree import ProcessTree


def test_tree_has_the_descendants_that_started_after_its_first_call():
    tree = ProcessTree()
    assert tree.list_pids([]) == set()
    command = ["sh", "-c", "exec 3<&0; cat <&3 & echo $!; wait"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        grandchild_pid = int(shell.stdout.readline())
        assert tree.list_pids([shell.pid]) == {shell.pid, grandchild_pid}
        assert grandchild_pid in tree.list_pids([os.getpid()])
        shell.communicate()
    assert grandchild_pid not in tree.list_pids([os.getpid()])
