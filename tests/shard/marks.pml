/* A lost disk and a damaged tail never lose a saved write in silence. test_model.py runs this with spin.
 *
 * Node 0 is the primary. A log is the number of writes in it. A node syncs a write, and marks it at any
 * later time. The primary hears of either late, and changes its sync set as in failover.pml.
 *
 * At any moment the power may fail everywhere. One disk is then lost, and another's log ends early. The
 * election that follows must have every saved write, or refuse. Each OMIT_ macro must break that.
 */
#ifndef NODES
#define NODES 4
#endif
#define WRITES 1 /* Each position of a log is judged by itself. */
#define AIMS 2

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define FIRST_SET (NODES == 2 -> BIT(1) : BIT(1) | BIT(2))

byte synced[NODES], marked[NODES];
byte heard_synced[NODES], heard_marked[NODES];
byte saved;

byte recorded = FIRST_SET, wanted = FIRST_SET; /* As the primary knows them. */
bool in_doubt;
byte sync = FIRST_SET;                         /* etcd */
byte aims;

hidden byte lost, damaged, cut, k, best, length;
hidden byte elects;

#define COUNTED (recorded & wanted)
#define KEPT(n) ((n) != lost && marked[n] <= best)

inline check_election() {
  best = 0;
  for (k : 0 .. NODES - 1) {
    length = (k == damaged && cut < synced[k] -> cut : synced[k]);
    best = ((k == 0 || HAS(sync, k)) && k != lost && length > best -> length : best)
  }
  elects = true;
  for (k : 1 .. NODES - 1) { elects = elects && (!HAS(sync, k) || KEPT(k) || KEPT(0)) }
  assert(!elects || best >= saved);
  assert(elects || cut < synced[damaged]) /* A power cut alone never passes for damage. */
}

inline check() {
  for (lost : 0 .. NODES - 1) {
    for (damaged : 0 .. NODES - 1) {
      for (cut : 0 .. WRITES) { check_election() }
    }
  }
  skip
}

#ifdef OMIT_OWN_MARK
#define OWN_MARK synced[0]
#else
#define OWN_MARK marked[0]
#endif
#ifdef OMIT_STANDBYS_MARK
#define ITS_MARK(n) heard_synced[n]
#else
#define ITS_MARK(n) heard_marked[n]
#endif
#ifdef OMIT_COUNTING_BOTH_SETS
#define THIRD(n) HAS(recorded | wanted, n)
#else
#define THIRD(n) HAS(COUNTED, n)
#endif

#if defined(OMIT_OWN_MARK_BEFORE_A_SWAP)
#define HOLDS_ALL(n) (heard_marked[n] >= saved)
#elif defined(OMIT_STANDBYS_MARK_BEFORE_A_SWAP)
#define HOLDS_ALL(n) (heard_synced[n] >= saved && marked[0] >= saved)
#else
#define HOLDS_ALL(n) (heard_marked[n] >= saved && marked[0] >= saved)
#endif

proctype disk(byte i) {
end:
  do
  :: d_step { synced[i] < WRITES -> synced[i]++ }
  :: d_step { marked[i] < synced[i] -> marked[i]++ }
  od
}

/* What the primary does about standby i. */
proctype standby(byte i) {
end:
  do
  :: d_step { heard_synced[i] != synced[i] || heard_marked[i] != marked[i] ->
       heard_synced[i] = synced[i]; heard_marked[i] = marked[i] }
  :: d_step { HAS(COUNTED, i) && OWN_MARK > saved && ITS_MARK(i) > saved -> saved++ }
  :: d_step { aims < AIMS && !in_doubt && wanted != BIT(i) -> aims++; wanted = BIT(i) }
  :: d_step { !in_doubt && wanted != recorded && HAS(wanted, i) && HOLDS_ALL(i) -> in_doubt = true }
  od
}

/* And about two. */
proctype pair(byte i; byte j) {
end:
  do
  :: d_step { THIRD(i) && THIRD(j) && synced[0] > saved && heard_synced[i] > saved && heard_synced[j] > saved ->
       saved++ }
  :: d_step { aims < AIMS && !in_doubt && wanted != (BIT(i) | BIT(j)) -> aims++; wanted = BIT(i) | BIT(j) }
  od
}

init {
  byte i, j;
  atomic {
    run disk(0);
    for (i : 1 .. NODES - 1) {
      run disk(i); run standby(i);
      for (j : i + 1 .. NODES - 1) { run pair(i, j) }
    }
  }
end:
  do
  :: d_step { in_doubt && sync != wanted -> sync = wanted }
  :: d_step { check() }
  :: d_step { in_doubt && sync == wanted -> recorded = sync; in_doubt = false }
  od
}
