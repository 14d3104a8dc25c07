/* The rule of src/shard/rivals.h for the model checker spin; test_model.py runs it.
 *
 * etcd may go back to any record that it has ever held, at any moment, and a swap may land after that or after
 * its sender's crash. One node may restart on an older disk. One write is followed: once it is saved, no
 * primary may save without it, and no follower may cut it away. failover.pml has the finer steps of streaming.
 *
 * A round of questions is one step here, in which any set of members answers. Anything may happen between the
 * rounds. The repository is away whenever the program would go on without it. There are no rollbacks.
 *
 * With ALONE, a primary may remove its last standby, and with ONE_ADDRESS the shard gives only the notices that
 * every shard does. WITH_MEMORY, etcd goes back unnoticed. With MOST_RAN_ON, it goes back although most of its
 * processes run on, and members that are removed stay off. With REPLACE, so does one that a newcomer replaces.
 *
 * Each OMIT_ macro leaves out one safeguard. WATCH is the rule of 0.5.0, with the timing that it assumed, and
 * LATE_ANSWER, QUICK_RETURN and UNPROVEN_REMOVAL each add one of the ways in which that lost writes.
 */
#ifndef NODES
#define NODES 3
#endif
#ifndef MEMBERS
#define MEMBERS NODES /* The last node can be added, if it is not one. */
#endif
#ifndef SYNC
#define SYNC 6 /* The first sync set. Node 0 is the primary. */
#endif
#ifndef ZONE
#define ZONE 0 /* The set of those in a second zone. */
#endif
#ifndef SEATS
#define SEATS 1 /* The most in a later one. */
#endif
#ifndef CANDIDATES
#define CANDIDATES 31 /* The set of those that may claim. */
#endif
#ifndef CLAIMS
#define CLAIMS 1
#endif
#ifdef FORGETTING /* A much smaller search: a member is added only before etcd goes back, and claims come after. */
#define MAY_ADD (returns == 0)
#define MAY_CLAIM (returns > 0)
#else
#define MAY_ADD true
#define MAY_CLAIM true
#endif
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef RETURNS
#define RETURNS 1
#endif
#ifndef CONFIRMATIONS
#define CONFIRMATIONS 0
#endif
#ifndef REMOVALS
#define REMOVALS 0
#endif

#define RECORDS (2 + 2 * CLAIMS + CHANGES + CONFIRMATIONS + REMOVALS + 2 * (NODES - MEMBERS))
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(NODES) - 1)
#define REPOSITORY NODES
#define NOBODY 9
#define ENDED 7 /* Among a notice's givers, nobody, or any process that no longer runs. */
#define EACH(n) for (n : 0 .. NODES - 1)
#define WHEN(condition, action) if :: condition -> action :: else fi

typedef Record {
  byte members; byte claimed; byte timeline; byte primary; byte sync; byte newcomers;
  byte named[NODES]; /* Which run of each. */
  byte epoch; bool confirmed; byte departed; bool departed_lost;
  bool landed; /* Otherwise it is on its way, to replace one of `revision` - 1. */
  byte revision;
}

mtype = { idle, noticed, fencing, won, swapped, leads };

typedef Node {
  byte process = 1; byte promised = 1; byte told = 1;
  byte log = 1; bool holds; /* The timeline that its log ends on, and whether it has the write. */
  mtype phase = idle;
  byte basis; byte next; /* The record that it goes by, and the one that it has sent. */
  bool watches = true;
}

Record record[RECORDS];
Node node[NODES];
byte notice[NODES + 1], givers[NODES + 1];
byte number[CLAIMS + 2], parent[CLAIMS + 2];
byte records = 1, etcd = 1, timelines = 1;
bool ran_on = true, welcomed;
byte written_on; /* The write's timeline, once it is saved. */
byte weak = NOBODY, lost;
byte gone; /* These were replaced or removed, and stay off. */
byte alone = NOBODY; /* It saved the write on one disk, which is then assumed to last. */
byte changes, restarts, returns, confirmations, removals;

byte i, heard, witnesses, seats; /* What the present step has chosen. */
hidden byte n, t, ok, rival, suspects, unnamed, extra, answers, best, rank, best_holds, hidden_savers;

#define ME node[i]
#define NEW record[records]
#define NAMED(r, n) (record[r].named[n] == node[n].process)
#define HOLDERS(r) (record[r].sync | BIT(record[r].primary))
#define IN_TWO_ZONES(set) (((set) & ZONE) != 0 && ((set) & ~ZONE) != 0)
#define SAVERS(r) (COUNT(record[r].members) == 3 && IN_TWO_ZONES(record[r].members) -> record[r].members : HOLDERS(r))
#define MAY_SAVE(r) (record[r].members & ~record[r].newcomers)
#define PARTNERS(r) (MAY_SAVE(r) & (IN_TWO_ZONES(MAY_SAVE(r)) -> (HAS(ZONE, i) -> ~ZONE : ZONE) : ALL))
#define OFF (lost | gone)
#define SIZE(r) (COUNT(record[r].members) + record[r].departed)
#define IS_RIVALS(r, n) (notice[n] > record[r].epoch || (notice[n] == record[r].epoch && (givers[n] & ~answers) != 0))

inline derive(from) {
  records++;
  NEW.members = record[from].members; NEW.claimed = record[from].claimed; NEW.timeline = record[from].timeline;
  NEW.primary = record[from].primary; NEW.sync = record[from].sync; NEW.epoch = record[from].epoch;
  NEW.confirmed = record[from].confirmed; NEW.departed = record[from].departed;
  NEW.departed_lost = record[from].departed_lost; NEW.newcomers = record[from].newcomers;
  EACH(n) { NEW.named[n] = record[from].named[n] }
  NEW.revision = record[from].revision + 1
}

inline stop_turn(who) { node[who].phase = idle; node[who].basis = 0; node[who].next = 0 }

inline promise(who, timeline) {
  WHEN(number[timeline] > number[node[who].promised], node[who].promised = timeline; stop_turn(who))
}

inline tell(who, r) { WHEN(record[r].epoch > node[who].told, node[who].told = record[r].epoch) }

/* Those of `heard` that count for the leader of `timeline`. */
inline gather(r, timeline) {
  answers = 0;
  EACH(n) { WHEN(HAS(heard & record[r].members, n) && node[n].promised == timeline, answers = answers | BIT(n)) }
  skip
}

/* Sets `ok`: whether `answers` rule out a rival of record r. `latest` is the newest that the asker knows. */
inline judge(r, latest) {
  unnamed = 0; rival = IS_RIVALS(r, REPOSITORY); ok = false;
  EACH(n) {
    WHEN(HAS(answers, n) && !NAMED(r, n), unnamed = unnamed | BIT(n));
    rival = rival || (HAS(answers, n) && IS_RIVALS(r, n));
#ifdef WATCH
    ok = ok || (HAS(answers, n) && node[n].watches && (n == i || ME.phase != leads))
#endif
  }
  extra = (unnamed != 0 && (lost & record[r].members) == 0 && !record[r].departed_lost);
#ifdef OMIT_SUSPECTING_RESTARTS_AFTER_A_REMOVAL
  extra = extra && record[r].departed == 0;
#endif
#ifdef OMIT_SUSPECTING_RESTARTS
  extra = 0;
#endif
#ifdef OMIT_HEEDING_NOTICES
  rival = false;
#endif
  hidden_savers = COUNT(SAVERS(r) & ~answers) + record[r].departed + (extra && (SAVERS(r) & unnamed) != 0);
  suspects = COUNT(record[r].members & ~answers) + record[r].departed + extra;
  ok = ok || suspects <= 1;
#ifndef WATCH
  ok = ok || (ran_on && record[etcd].claimed == record[latest].claimed && record[etcd].epoch >= record[latest].epoch);
  ok = ok || (record[r].claimed == record[r].timeline && record[r].primary == i && NAMED(r, i) &&
              ME.basis == r && (record[r].sync & answers & ~unnamed) != 0);
#ifndef ONE_ADDRESS
  ok = ok || (suspects == 2 && record[r].confirmed && record[r].sync != 0 && !rival &&
              (COUNT(record[r].members) > 3 || hidden_savers <= 1));
#endif
#endif
  EACH(n) {
    WHEN(HAS(answers, n) && (node[n].told > record[latest].epoch || notice[n] > record[latest].epoch ||
                             number[node[n].log] > number[record[latest].claimed]), ok = false);
#ifndef OMIT_HEEDING_UNRECORDED_WRITES
    WHEN(HAS(answers, n) && node[n].holds && number[written_on] >= number[record[latest].timeline] &&
         written_on != record[latest].timeline, ok = false)
#endif
  }
  skip
}

inline store(r, by) {
#ifdef WATCH
  witnesses = 0; /* A node that had kept watch did not heed them. */
#endif
  for (n : 0 .. NODES) {
    if
    :: HAS(witnesses, n) && notice[n] < record[r].epoch -> notice[n] = record[r].epoch; givers[n] = by
    :: HAS(witnesses, n) && notice[n] == record[r].epoch -> givers[n] = givers[n] | by
    :: else
    fi
  }
  skip
}

inline give_notice(r) {
#ifdef ONE_ADDRESS
  witnesses = 0;
#endif
  store(r, BIT(i))
}

/* Node i, and `other` if that is one of `set`, or else the repository. */
#define WITH_ONE(other, set) (BIT(i) | ((other) != i && HAS((set) & ~OFF, other) -> BIT(other) : BIT(REPOSITORY)))

/* After judge(). A primary may have left all the others behind. The candidate waits for the repository only if it
 * is a single node, or if a member is silent and most of etcd has restarted. */
inline rule_out_lone_rival(r) {
  t = record[r].primary;
#ifdef MOST_RAN_ON
  rival = false;
#endif
  WHEN(!ran_on && !(HAS(answers, t) && NAMED(r, t)) &&
       ((COUNT(record[r].members) == 1 && notice[REPOSITORY] > record[r].epoch) ||
        (rival && (record[r].members & ~answers & ~lost) != 0)), ok = false)
}

inline require_pairs(r) {
  WHEN(record[r].sync == 0 && record[r].primary != i, ok = false);
  EACH(n) {
    t = record[r].primary;
    WHEN(HAS(record[r].sync, n) && !(HAS(answers, t) && NAMED(r, t)) && !(HAS(answers, n) && NAMED(r, n)) &&
         !(HAS(answers | lost, n) && HAS(answers | lost, t)), ok = false)
  }
  skip
}

/* Sets `ok` if `who` now has the log of node i. */
inline follow(who) {
  t = ME.log;
  do :: t != 0 && t != written_on -> t = parent[t] :: else -> break od;
  promise(who, ME.promised);
  ok = node[who].promised == ME.promised && !HAS(OFF, who);
#ifndef OMIT_KEEPING_UNKNOWN_TIMELINES
  ok = ok && !(node[who].holds && t == 0);
#endif
  WHEN(ok, assert(ME.holds || !node[who].holds); node[who].log = ME.log; node[who].holds = ME.holds)
}

/* A real candidate first rehearses the fence, which only makes it claim less often. */
inline stand() {
  timelines++; number[timelines] = number[record[etcd].claimed] + 1;
  derive(etcd); NEW.claimed = timelines; ME.phase = noticed; ME.next = records
}

inline fence() {
  EACH(n) { WHEN(HAS(heard, n), promise(n, ME.promised)) }
  gather(ME.basis, ME.promised); judge(ME.basis, ME.basis); require_pairs(ME.basis);
#ifndef OMIT_LOOKING_FOR_A_LONE_RIVAL
  rule_out_lone_rival(ME.basis);
#endif
#ifndef OMIT_REREADING_THE_CLAIM
  ok = ok && record[etcd].claimed == ME.promised;
#endif
#ifndef OMIT_FENCING_TWO
  ok = ok && (COUNT(answers) >= 2 || record[ME.basis].sync == 0);
  witnesses = BIT(i) | BIT(REPOSITORY);
  WHEN(ok && record[ME.basis].sync != 0 && SIZE(ME.basis) <= 3 && COUNT(answers & SAVERS(ME.basis)) < 2, give_notice(ME.basis));
#endif
  rank = 0; best = 1; best_holds = false;
  EACH(n) {
    t = node[n].log;
    do
    :: number[t] >= number[record[ME.basis].timeline] && t != record[ME.basis].timeline -> t = parent[t]
    :: else -> break
    od;
    extra = node[n].holds && number[written_on] <= number[t];
    WHEN(HAS(answers, n) && 2 * number[t] + extra > rank, rank = 2 * number[t] + extra; best = t; best_holds = extra)
  }
  WHEN(ok, assert(best_holds || !ME.holds); parent[ME.promised] = best; ME.log = ME.promised; ME.holds = best_holds; ME.phase = won)
}

inline check_seats() {
  ok = true;
  EACH(n) { WHEN(ok && HAS(seats, n), follow(n)) }
  WHEN(ok, gather(ME.basis, ME.promised); judge(ME.basis, etcd));
  WHEN(!ok, seats = 0)
}

inline seat() {
  changes = changes + (ME.phase == leads);
  derive(etcd); NEW.timeline = ME.promised; NEW.primary = i; NEW.sync = seats; NEW.epoch++;
#ifndef OMIT_UNCONFIRMING
  NEW.confirmed = false;
#endif
  EACH(n) { WHEN(HAS(seats, n) || n == i, NEW.named[n] = node[n].process) }
  ME.phase = swapped; ME.next = records
}

inline look_again() {
  gather(ME.basis, ME.promised);
  EACH(n) { WHEN(HAS(answers, n), tell(n, ME.next)) }
  judge(ME.basis, ME.next);
#if defined(OMIT_LOOKING_AGAIN) || defined(WATCH)
  ok = true;
#endif
  WHEN(ok, ME.phase = leads; ME.basis = ME.next; ME.next = 0)
}

inline land(r) { etcd = r; record[r].landed = true }

inline go_back(r) {
  returns++; etcd = r;
#ifndef WITH_MEMORY
  ran_on = false;
#endif
#if defined(WATCH) && !defined(QUICK_RETURN)
  EACH(n) { node[n].watches = false }
#endif
  skip
}

#define MAYBE(set, n) if :: (n) < NODES && (n) != i && !HAS(OFF, n) -> set = set | BIT(n) :: true fi
inline choose(set) { MAYBE(set, 0); MAYBE(set, 1); MAYBE(set, 2); MAYBE(set, 3); MAYBE(set, 4) }
inline choose_one() { select (seats : 0 .. NODES - 1); skip }
inline choose_heard() { heard = BIT(i); choose(heard) }
/* More witnesses than it takes, and a notice that fails, can only stop a rival. */
inline notify(r) {
  choose(witnesses);
  d_step {
    WHEN(COUNT(witnesses) != 2 || (witnesses & ~record[r].members) != 0, witnesses = BIT(REPOSITORY));
    witnesses = witnesses | BIT(i); give_notice(r)
  }
}

#if defined(MOST_RAN_ON) && !defined(OMIT_STOPPING_THE_REMOVED)
#define RETIRE(set) gone = gone | (set)
#else
#define RETIRE(set) skip
#endif
#define READS_OWN_CLAIM (record[etcd].claimed == ME.promised && record[etcd].epoch >= ME.told)
#define GIVES_UP_A_DISK (ME.phase != leads && !HAS(heard, seats)) /* Then no other is lost or older. */
#define BUSY(n) ((n) < NODES && node[(n) % NODES].phase != idle && node[(n) % NODES].phase != leads)
#ifdef WATCH
#define MAY_GO_BACK (!(BUSY(0) || BUSY(1) || BUSY(2) || BUSY(3) || BUSY(4)))
#else
#define MAY_GO_BACK true
#endif

init {
  d_step {
    number[1] = 1;
    NEW.members = BIT(MEMBERS) - 1; NEW.claimed = 1; NEW.timeline = 1; NEW.sync = SYNC; NEW.epoch = 1;
    NEW.confirmed = true; NEW.landed = true; NEW.revision = 1;
    for (n : 0 .. MEMBERS - 1) { NEW.named[n] = 1 }
    node[0].phase = leads; node[0].basis = 1
  }
  do
  :: atomic {
    select (i : 0 .. NODES - 1);
    if
    :: HAS(OFF, i)
    :: else ->
      if
      :: d_step { promise(i, record[etcd].claimed) }
      :: ME.phase == idle && timelines <= CLAIMS && MAY_CLAIM && HAS(MAY_SAVE(etcd) & CANDIDATES, i) ->
#ifndef OMIT_NOTICE_OF_ELECTIONS
         WHEN(SIZE(etcd) > 3, notify(etcd));
#endif
         skip; d_step { stand() }
      :: d_step { ME.phase == noticed && record[ME.next].landed ->
           t = ME.next; stop_turn(i); promise(i, record[t].claimed);
           WHEN(ME.promised == record[t].claimed, ME.phase = fencing; ME.basis = t) }
      :: ME.phase == fencing -> choose_heard(); d_step { fence() }
      :: (ME.phase == won || (ME.phase == leads && changes < CHANGES)) && READS_OWN_CLAIM ->
         choose(seats);
         WHEN(COUNT(seats) > SEATS || (seats & ~PARTNERS(etcd)) != 0, seats = 0);
         WHEN(seats != 0, choose_heard(); d_step { check_seats() });
#ifndef OMIT_NOTICE_OF_SEATS
         WHEN(seats != 0 && record[etcd].sync != 0 && ((seats | BIT(i)) & ~SAVERS(etcd)) != 0 && (ME.phase == leads || SIZE(etcd) <= 3),
              notify(etcd));
#endif
         WHEN(seats != 0, d_step { seat() })
#if MEMBERS == 1
      :: ME.phase == won && READS_OWN_CLAIM && record[etcd].sync == 0 ->
         choose_heard(); d_step { check_seats(); WHEN(ok, seat()) }
      :: d_step { ME.phase == leads && record[ME.basis].sync == 0 -> assert(written_on == 0 || ME.holds) }
#endif
#ifdef ALONE
      :: ME.phase == leads && changes < CHANGES && READS_OWN_CLAIM && COUNT(record[etcd].members) == 2 ->
         choose_heard(); d_step { check_seats(); WHEN(ok, seat(); NEW.members = BIT(i); RETIRE(ALL & ~BIT(i))) }
      :: d_step { ME.phase == leads && record[ME.basis].sync == 0 ->
           WHEN(written_on == 0, written_on = ME.log; ME.holds = true; alone = i); assert(ME.holds) }
#endif
      :: ME.phase == swapped && record[ME.next].landed -> choose_heard(); d_step { look_again() }
      :: written_on != 0 && !ME.holds && (ME.phase == won || ME.phase == swapped || ME.phase == leads) ->
         choose_one(); d_step { WHEN(node[seats].holds, follow(seats)) }
      :: ME.phase == leads -> /* It saves. */
         choose_one();
         d_step {
           ok = HAS(record[ME.basis].sync, seats) && NAMED(ME.basis, seats);
           WHEN(ok, follow(seats));
           WHEN(ok && written_on == 0, written_on = ME.log; ME.holds = true; node[seats].holds = true);
           assert(!ok || ME.holds)
         }
      :: ME.phase == leads && confirmations < CONFIRMATIONS && READS_OWN_CLAIM ->
         choose_heard(); d_step { gather(ME.basis, ME.promised); judge(ME.basis, etcd); seats = ok }
         if
         :: !seats
         :: seats && !ran_on -> confirmations++; ran_on = true /* It notes etcd's processes. */
         :: d_step { seats -> confirmations++; derive(etcd); NEW.confirmed = true;
                     EACH(n) { NEW.named[n] = (HAS(NEW.sync, n) -> NEW.named[n] : node[n].process) }
                     NEW.departed = 0; NEW.departed_lost = false; ME.basis = records }
         fi
#if MEMBERS < NODES
      :: ME.phase == leads && READS_OWN_CLAIM && record[etcd].members != ALL && removals == 0 && MAY_ADD ->
         choose_heard(); choose_one();
         d_step {
           gather(ME.basis, ME.promised); judge(ME.basis, etcd);
           witnesses = BIT(i) | BIT(REPOSITORY);
#ifdef ONE_ADDRESS
           witnesses = WITH_ONE(seats, record[etcd].members);
#endif
           WHEN(ok && MEMBERS >= 3, store(etcd, BIT(i)));
           if
           :: ok -> removals++; derive(etcd); NEW.members = ALL; NEW.epoch++; NEW.confirmed = false; land(records); tell(i, etcd);
                    NEW.newcomers = BIT(NODES - 1);
#ifdef REPLACE
                    WHEN(seats < MEMBERS && seats != i, gone = BIT(seats); stop_turn(seats); NEW.newcomers = 0);
#endif
                    witnesses = BIT(i); store(etcd, 0)
           :: else
           fi
         }
      :: ME.phase == leads && READS_OWN_CLAIM && record[etcd].newcomers != 0 && !welcomed -> /* It confirms that. */
         choose_heard(); choose_one();
         d_step {
           gather(ME.basis, ME.promised); judge(ME.basis, etcd);
           witnesses = WITH_ONE(seats, MAY_SAVE(etcd));
#ifdef OMIT_TELLING_OF_A_NEWCOMER
           witnesses = 0;
#endif
#if MEMBERS > 1 && !defined(OMIT_OLD_WITNESS)
           ok = ok && !HAS(witnesses, REPOSITORY);
#endif
           WHEN(ok, store(etcd, 0); welcomed = true; derive(etcd); NEW.newcomers = 0; NEW.confirmed = true; land(records));
#ifndef OMIT_SUSPECTING_THE_NEWCOMER
           WHEN(ok, ME.basis = records);
#endif
           skip
         }
#endif
      :: removals < REMOVALS && HAS(record[etcd].members & (CANDIDATES | 1), i) ->
         choose_heard(); choose_one();
         d_step {
           answers = heard & record[etcd].members; judge(etcd, etcd);
#ifndef WATCH
           ok = ok && (!GIVES_UP_A_DISK || weak == NOBODY || weak == seats);
#endif
#ifdef UNPROVEN_REMOVAL
           ok = true;
#endif
           if
           :: ok && !HAS(HOLDERS(etcd), seats) && HAS(record[etcd].members, seats) ->
              WHEN(COUNT(record[etcd].members) == 4, witnesses = BIT(i) | BIT(REPOSITORY); give_notice(etcd));
#ifndef OMIT_NOTICE_OF_A_PAIR
              witnesses = record[etcd].members & ~BIT(seats);
              WHEN(COUNT(witnesses) == 2,
                   WHEN((witnesses & ~heard) != 0, witnesses = BIT(i) | BIT(REPOSITORY)); store(etcd, BIT(ENDED)));
#endif
              removals++; derive(etcd); NEW.members = NEW.members & ~BIT(seats); RETIRE(BIT(seats));
#ifndef WATCH
              WHEN(ME.phase == leads && READS_OWN_CLAIM, NEW.epoch++; NEW.confirmed = false);
              WHEN(GIVES_UP_A_DISK, weak = seats; NEW.departed_lost = true);
#endif
#ifdef WATCH
              WHEN(!HAS(heard, seats), land(records)); NEW.revision = (NEW.landed -> NEW.revision : 0)
#elif !defined(OMIT_SUSPECTING_THE_DEPARTED)
              NEW.departed++
#endif
           :: else
           fi
         }
      :: restarts < RESTARTS ->
         d_step { restarts++; stop_turn(i); ME.process++; ME.promised = record[etcd].claimed; ME.told = 1; ME.watches = false;
                  for (n : 0 .. NODES) { WHEN(HAS(givers[n], i), givers[n] = givers[n] & ~BIT(i) | BIT(ENDED)) }
                  skip }
         if
         :: (weak == NOBODY || weak == i) && alone != i ->
            weak = i; ME.log = 1; ME.holds = false; notice[i] = 0; givers[i] = 0
         :: true
         fi
#ifdef LATE_ANSWER
      :: ME.phase == leads -> ME.watches = true
#endif
#ifdef WITHOUT
      :: weak == NOBODY && alone != i -> weak = i; lost = BIT(i); stop_turn(i) /* Its disk is lost, and declared so. */
#endif
      fi
    fi;
    i = 0; heard = 0; witnesses = 0; seats = 0 }
  :: atomic {
    select (i : 1 .. records);
    if
    :: !record[i].landed && record[i].revision == record[etcd].revision + 1 -> land(i)
    :: d_step { record[i].landed && returns < RETURNS && MAY_GO_BACK -> go_back(i);
#ifdef WATCH
         for (n : 1 .. records) { WHEN(!record[n].landed, record[n].revision = 0) }
#endif
         skip }
    :: else
    fi;
    i = 0 }
  od
}
