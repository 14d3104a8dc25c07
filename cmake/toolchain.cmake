set(TIDELINE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")
# A profile saves 3 to 5% of a payment's processor time. It is off since it takes a second build and a
# training run; `make package` turns it on. See journal/profile-guided-build.md.
set(TIDELINE_PROFILE "" CACHE STRING "generate or use, as scripts/optimize.sh does")
# Batches make a whole build two to three times as fast, but an edit then compiles up to sixteen files. So they
# are off unless `make` sets up the build. See journal/ci-time.md.
option(TIDELINE_BATCHES "Compile several files at once")
if(TIDELINE_BATCHES)
  include(${CMAKE_CURRENT_LIST_DIR}/batches.cmake)
endif()

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these falsely inside std::string, std::optional and std::vector.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overflow -Wno-array-bounds)
else()
  # Clang reports this inside GCC 12's std::stable_sort.
  add_compile_options(-Wno-deprecated-declarations)
endif()
if(TIDELINE_SANITIZE)
  add_compile_options(-O1 -fsanitize=${TIDELINE_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TIDELINE_SANITIZE})
endif()

# What a statement or its log passes through. The rest is compiled once.
set(TIDELINE_PROFILED_MODULES base runtime log pages tree txn redo sql pgwire)
if(TIDELINE_PROFILE STREQUAL "generate")
  set(TIDELINE_PROFILE_OPTIONS -fprofile-generate -Wno-error)
  add_link_options(-fprofile-generate)
elseif(TIDELINE_PROFILE STREQUAL "use")
  # Whatever the training ran seldom or never is still optimized for speed. Threads lose some counts, and
  # warnings depend on the counts, so they must not fail a build.
  set(TIDELINE_PROFILE_OPTIONS -fprofile-use -fprofile-partial-training --param=hot-bb-count-fraction=1000000000
                               -fprofile-correction -w)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # With these settings, clones in different folders share what they compile. Huge pages speed up the compiler.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  GLIBC_TUNABLES=glibc.malloc.hugetlb=1 ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
