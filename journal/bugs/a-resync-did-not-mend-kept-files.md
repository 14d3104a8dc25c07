# A resync filled the disk of a node whose kept files were cut short

**Found by** [the fix for lost files](lost-kept-files-went-unnoticed.md), which left this case.

**How it showed.** The resync never ended.

**Cause.** It fetched records only where no file was. So each value of a damaged file came as a page of 8 KiB.

**Fix.** It reads the records on offer from its own files too. A file that lacks some is replaced by a pack of all that is needed of it. The comparison of pages follows as before, so none of that is trusted.

Two more mistakes were found there by reading, and have no test of their own. A collection that was still under way could write packs at the same time, and now excludes the fetch.
A node that was not sound kept the places of values that it had fetched as records, and now gives them back.

**Test.** `test_after_its_kept_files_were_cut_short`.

**Cost.** A resync that is short of room reads its kept records once more.
