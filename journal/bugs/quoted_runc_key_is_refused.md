# The chart refused a quoted key in containerd's file

A model suspected it, as an independent tester.

**How it showed.** With `runtimes."runc"` in the file, the chart's script added that table again, and gave up when containerd refused the result.

**Fix.** Its patterns allow quotes around those keys.

**Test.** `test_the_charts_script_adds_its_runtime_once_however_runc_is_spelt` in `tests/containers/test_containerd.py`
