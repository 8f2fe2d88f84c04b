# A removed or stopped program exited with 1

**Found by** a review of the open bugs.

**How it showed.** After `members remove` or `stop`, a program with a `MeshOptimizer` ended in a traceback. A service manager restarts after exit code 1.

**Cause.** `step` raised a plain `GradmeshError`.

**Fix.** That error is also a `SystemExit` with the code 0, and its message is logged. Ending the loop normally would let the program save an unfinished model as the final one.

**Test:** `test_stopped_program_exits_with_0_and_without_a_final_model`.
