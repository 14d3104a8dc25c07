# `cluster up` refused a data folder with a mounted log

`test_a_log_on_its_own_disk_has_a_reserve` found it. Once `cluster up` heeded `n1.data_dir`, its refusal of an existing folder also hit one that held only a mount point.

It now refuses only a folder that has a control file.
