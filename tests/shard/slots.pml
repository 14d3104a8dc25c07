/* U6 of src/changes/subscriber/README.md for the model checker spin; test_slot_model.py runs it.
 *
 * A shard publishes, and another subscribes. Each timeline has an id of its own. A position of the log holds the
 * id of the timeline that wrote it, so two logs are the same where they hold the same ids.
 *
 * The publisher may fail over, roll back, or accept a loss. Only the last may use a timeline's number again.
 * Either kind of loss ends the slot. An operator may make the slot again at any time.
 * With STORED_NUMBER or STORED_NOTHING, the subscription comes from a release that stored no id.
 * Each of the other macros leaves out one rule, which must break the assertion.
 */
#define POSITIONS 3
#define TIMELINES 4
#define BIT(id) (1 << (id))

#define NO_LOSS 0
#define ROLLBACK 1
#define ACCEPTED 2

/* The publisher. `history` is a set of ids, and later timelines have greater ones. */
byte log[POSITIONS], end;
byte number[TIMELINES + 1], start[TIMELINES + 1];
byte newest = 1, history = BIT(1), highest_number = 1, past_loss = NO_LOSS;
byte slot_timeline = 1, slot_position;
bool slot_is_lost;

/* The subscriber. */
byte applied[POSITIONS], position;
#if defined(STORED_NUMBER) || defined(STORED_NOTHING)
bool is_upgraded = false;
byte followed_ids = 0;
#else
bool is_upgraded = true;
byte followed_ids = BIT(1);
#endif
#ifdef STORED_NOTHING
byte followed_number = 0;
#else
byte followed_number = 1;
#endif

byte i;

#define LIVED_THROUGH (history & ~(BIT(slot_timeline) - 1))
#define NUMBER_PASSES (number[slot_timeline] <= followed_number)

#ifdef OMIT_ASKING_FOR_LOSSES
#define PASSES_WITHOUT_ID (followed_number == 0 || NUMBER_PASSES)
#else
#define PASSES_WITHOUT_ID (followed_number == 0 -> past_loss == NO_LOSS : NUMBER_PASSES && past_loss != ACCEPTED)
#endif

#ifdef OMIT_IDS
#define PASSES NUMBER_PASSES
#else
#define PASSES (followed_ids == 0 -> PASSES_WITHOUT_ID : (followed_ids & LIVED_THROUGH) != 0)
#endif

inline begin_timeline() {
  newest++;
  highest_number++;
  number[newest] = highest_number;
  start[newest] = end;
  history = history | BIT(newest)
}

/* The log goes back to any earlier point, and the history to the timeline of that point. */
inline give_up_log() {
  i = newest;
  do
  :: end > start[i] -> end--; log[end] = 0
  :: end == start[i] && i > 1 ->
    history = history & ~BIT(i);
    do
    :: (history & BIT(i)) == 0 -> i--
    :: else -> break
    od
  :: break
  od;
  slot_is_lost = true
}

inline note_followed() {
  if
  :: is_upgraded -> followed_ids = BIT(slot_timeline) | BIT(newest)
  :: else
  fi;
#ifdef STORED_NOTHING
  followed_number = (is_upgraded -> number[newest] : 0)
#else
  followed_number = (number[newest] > followed_number -> number[newest] : followed_number)
#endif
}

/* An earlier release is not judged: it runs only until the first loss. */
#define MAY_START (is_upgraded || past_loss == NO_LOSS)

active proctype world() {
  number[1] = 1;
end_of_steps:
  do
  :: atomic { end < POSITIONS -> log[end] = newest; end++ }
  :: atomic { newest < TIMELINES -> begin_timeline() }
  :: atomic {
      newest < TIMELINES -> give_up_log(); begin_timeline();
      past_loss = (past_loss == ACCEPTED -> ACCEPTED : ROLLBACK); i = 0
    }
  :: atomic {
      newest < TIMELINES -> give_up_log();
      if
      :: highest_number = number[i] /* Nothing that is left knows the later numbers. */
      :: skip
      fi;
      begin_timeline(); past_loss = ACCEPTED; i = 0
    }
  :: atomic { slot_timeline = newest; slot_position = end; slot_is_lost = false }
  :: is_upgraded = true
#ifdef OMIT_WAITING_FOR_THE_GRANT
  :: atomic { MAY_START && PASSES -> note_followed() }
#endif
  :: atomic {
      MAY_START && slot_position <= position && position <= end && PASSES && !slot_is_lost ->
      note_followed();
      for (i : 0 .. POSITIONS - 1) {
        assert(i >= position || applied[i] == log[i])
      }
      i = 0;
      do
      :: position < end -> applied[position] = log[position]; position++
      :: slot_position = position; break
      :: break
      od
    }
  od
}
