// Says which mutex guards what, for clang's -Wthread-safety, which the linter runs.
#pragma once

#ifdef __clang__
#define THREAD_SAFETY(attribute) __attribute__((attribute))
#else
#define THREAD_SAFETY(attribute)
#endif

// On a field, and on a function or lambda whose caller holds the mutex.
#define GUARDED_BY(mutex) THREAD_SAFETY(guarded_by(mutex))
#define REQUIRES(...) THREAD_SAFETY(requires_capability(__VA_ARGS__))

// For the locks themselves.
#define CAPABILITY(kind) THREAD_SAFETY(capability(kind))
#define SCOPED_CAPABILITY THREAD_SAFETY(scoped_lockable)
#define ACQUIRES(...) THREAD_SAFETY(acquire_capability(__VA_ARGS__))
#define ACQUIRES_IF(...) THREAD_SAFETY(try_acquire_capability(__VA_ARGS__))
#define RELEASES(...) THREAD_SAFETY(release_capability(__VA_ARGS__))
#define NOT_ANALYSED THREAD_SAFETY(no_thread_safety_analysis)
