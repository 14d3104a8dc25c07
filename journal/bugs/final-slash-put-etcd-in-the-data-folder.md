# A final slash put etcd's data inside the data folder

**Found by** the outside check of the operator's tools.

**How it showed.** With `data_dir = "/var/lib/tideline/data/"`, emptying a node's folder destroyed its member of etcd.

**Cause.** `.etcd` was appended to the text of the path.

**Fix.** `node/config/etcd_files` names all three of etcd's places. `serve-etcd` renames data that lies inside. If that fails, as at a mount point, it uses the data where it is and says so. It refuses if both places hold data.

**Test.** The two tests of etcd in `test_slips_in_settings.py`, one of which starts from 0.5.0. The failed rename and the refusal have none.

**Cost.** To go back to 0.5.0, remove the slash first. At a mount point, older data stays inside. On a new machine, `serve-etcd` refuses if it cannot write the folder above.

**The fix could kill a member,** as its check found. A second `serve-etcd` renamed the folder of the etcd that 0.5.0 had started. It now first takes the lock that etcd holds on its store.
`test_the_data_of_a_running_etcd_is_not_moved` shows that.
