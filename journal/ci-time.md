# Where the time of CI goes

**Problem.** `.ci/run` took about 30 minutes on 32 cores, and a failure showed far from the end of its output, which is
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
