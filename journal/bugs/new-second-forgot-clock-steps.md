# A new second repository forgot a step of the clock

**Found by** the outside check of backups.

**How it showed.** The first refused `--to-time`. The second, added later, restored without a payment that was acknowledged before that time.

**Cause.** A step that no commit shows is stored only as a landmark, and nothing copied landmarks.

**Fix.** Each round of copies begins with the steps that the other repository lacks.

**Test.** `TwoRepositories.ANewOneLearnsOfEarlierStepsOfTheClock`.

**Cost.** One listing for each round.
