# Making folders turned an I/O error into "no such file"

**Found by** the simulation, once a failing disk excused only a failure that names an I/O error. It had excused every panic and wrong error.

**It showed** in 5 of 200 seeds as "does not start: creating folder /: No such file or directory".

**Cause.** `make_directories` took a failed `stat` for an absent folder, and went on upwards.

**Fix.** Only "not found" means absent. Any other error is passed on.

**Test.** The simulation's 200 seeds.

**Cost.** None.
