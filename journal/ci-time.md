# Where the time of CI goes

**Problem.** At 0.6.0, `.ci/run` took 37 to 55 minutes on 32 cores, and six runs in thirteen failed, each for one test. The aim was 15 minutes with
warm caches and 20 without, with no check dropped, loosened or retried. 0.6.0 had 1,505 Python tests and 1,794 C++ tests.

The figures are processor time on a machine with three times as many running processes as cores, which inflates them. 32 core-minutes are one minute of the run.

| Work | Before | Now, with empty caches | Now, if no source changed |
|---|--:|--:|--:|
| The plain build | 80 to 110 core-minutes | 43 | ccache |
| The build with ASan and UBSan | About 85 on an idle machine | 65 | ccache |
| The build with TSan | The same | 42 | ccache |
| Earlier releases | About 120, for three | 32, for one | Kept in the user's cache |
| clang-tidy | About 270 | A third less | Under one |
| Python tests | 10 workers, after all else | 10 beside the builds, then 28 | The same |

Alone on 32 cores, a whole run took 21.5 minutes with nearly empty caches, of which lint took 17. It took 13.7 after about twenty more commits. A change to a header that most files include makes the caches cold.
The static analyzer is now the largest cost, and nothing that was tried makes it cheaper without making it weaker.

## Batches

Most of the time went on reading the same headers again for each file. Sixteen files of `txn` took 76 s one by one and 19 s as a batch under GCC.
Under ASan they took 86 and 30 s.

| Option | Verdict |
|---|---|
| CMake's unity builds | They `#include` the files, so clang no longer reports unused constants. A clash of names fails the build, and a private overload can silently take another file's call |
| **Copies joined with `#line`, chosen by the names that files declare and mention** | Kept. 1,020 files become 191. A file never follows one whose private names it mentions |
| That script alone | Six batches still failed, through names in headers: an alias against another file's header, and overloads that only one file had seen |
| **Compile a failed batch in parts, and join them with `ld -r`** | Kept. No name can fail a build. At first all its files were compiled in turn, which made one batch the build's longest step; now only those that the errors name are taken out |

A batch can hide a missing `#include`, but clang-tidy still compiles each file alone. GCC does so only in a plain `cmake -B build` and in `make package`.

## The linter

| Seconds | `control.cpp` | `campaign.cpp` | `domains.cpp` | `decisions_test.cpp` |
|---|--:|--:|--:|--:|
| Parsing alone | 2.6 | 6.5 | 4.6 | 3.4 |
| With the pattern checks | 10.4 | 20.2 | 15.1 | 13.1 |
| With the analyzer too, as before | 20.6 | 32.9 | 26.4 | 26.6 |
| **With a plugin that keeps the pattern checks out of system headers** | 16.0 | 22.8 | 19.1 | 20.3 |
| **And with huge pages for `malloc`** | 14.6 | 21.4 | 17.7 | 19.6 |

With almost all of clang-tidy's pattern checks turned on, these files gave the same 5,708 findings with and without the plugin. `test_tidy.py` compares the two on planted faults.
One check compares unused forward declarations with the system's classes, so the plugin stands aside in a file that has one.

The cache hashes the raw bytes of all that `clang-scan-deps` names, which takes 26 core-seconds for all files. Preprocessed text would have missed unused macros and skipped branches.

| Not taken | Why |
|---|---|
| Lint in batches | The analyzer would follow calls into a batch's other files, so its findings would depend on the grouping. Not run |
| Precompiled headers | They could save only part of the parsing, and would hide missing includes. Not run |
| mimalloc | 15.5 s, against 15.6 with glibc's huge pages |

## Chance failures

| Cause | Change |
|---|---|
| n1 had only a head start in the first election | The others wait for it while it answers and could lead. `failover --to` overrules that |
| `cluster start etcd` returned before etcd listened | It waits for an answer |
| A node that stalled for 2 s was read as down, without its fields | `LocalShard.node` asks until it answers, or its process is stopped or frozen |
| Tests shared one disk among clocks of one second | Tests of roles and SQL use tmpfs. The fault runs and tests of storage stay on the disk, eight at a time where there were ten |
| A failure left only the ends of its logs | Its whole folder is kept |

The 1,095 tests of the memory lane ran once on the crowded machine, with 12 workers. Seven failed for an unrelated change, and one for a slip in a new fixture.
One failed by chance, and its kept logs showed why. `copy_machine` had frozen a standby for long enough that the primary dropped it from the sync set,
but only after the test had seen the old set. One run is too few to say that tmpfs lowers the rate of failures.

**What is left.** `cluster start NODE` returns before the node listens, and a subscription's `DISABLE` before its stream ends. Tests that read `status` as a whole can still meet a stalled node.

## The first pass, at 0.5.0

`.ci/run` took about 30 minutes on 32 cores, and a failure showed far from the end of its output, which is
all that is kept. The aim was 20 minutes, with no test dropped and none under more load.

The figures are from a crowded machine, so they are processor time unless they say otherwise. 32 core-minutes are one minute of the run.

| Work | Core-minutes before | After | How it was found |
|---|--:|--:|---|
| clang-tidy, 160 files of tests | About 240 | About 50 | Four files: 31, 89, 102 and 134 s before; 15, 16, 21 and 25 s after |
| clang-tidy, 505 other files | About 125 | The same | Eight files, from 8 to 28 s, and 15 s on average |
| The plain build | 53 | The same | Ninja's log |
| Two sanitizer builds | About 110 | The same | Taken to cost as much as the plain one |
| The package's two builds | 48 | None | [Measured earlier](profile-guided-build.md) |
| The last release, for the upgrade tests | About 30 | The same | Ninja's log |

**The first guess was wrong.** The six compilations looked like the cost, but the linter took more than all of them together,
and most of that was the static analyzer in the bodies of tests. Each `EXPECT` is a branch, so every test used up the analyzer's budget of 225,000 nodes.

| Option for the linter | Seconds for `query_test.cpp` | Verdict |
|---|--:|---|
| As before | 102 | |
| 50,000 nodes, and without four slow checks | 28 | |
| **25,000 nodes, in `tests/` only** | 21 | Kept. It follows fewer paths there, and the sanitizers watch the one that a test takes |
| No inlining of the standard library, and without those checks | 18 | It loses sight of `unique_ptr` and of moves |
| No analyzer, and without those checks | 8 | It would find nothing in the tests' helpers either |
| 50,000 nodes in `src/` too, and without those checks | | Halves its cost, or about two minutes of the run. Not taken, since it weakens the check of the product |

**The C++ tests wait for the disk.** `repo_test` ran for 296 s on 73 s of processor time, `pages_test` for 106 s on 35, and
each was one ctest, so the longest decided all three runs of them. The long programs now run in parts. At most 16 run at once, as many
as started together before, and the simulator counts as the four processes that it runs.

**The package.** CI makes a plain one, and runs the profile's training on the plain program. So only the compiler's
profile options go untried until `make package`.

**0.3.0 is no longer built.** Three tests ran it only to make old data. They open nodes that it stored, of under 8 KB each.

| Not taken | Why |
|---|---|
| Precompiled headers in the sanitizer builds | Seven files went from 41 to 33 s, which is under a minute of the run. ccache needs looser settings for them |
| Lint or builds beside the tests on real shards | Those nodes judge each other by real time, and an idle process still shares caches and a core's other thread |
| More pytest workers | The same |

**The result,** on 1a4499a with 32 cores, an empty ccache, the packages installed and nothing else running: 1,120 s, where 0.4.0 took 1,660 to 1,777. The programs took 176 s,
the sanitizers 237 and 223, the package 36, lint 556 beside those three, and `make test` 387. `make check` took 138 s. `make test` was not run again on 2 cores.
