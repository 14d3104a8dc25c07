# A pack's samples missed whole writes

**Found by** reading the collector beside the disk's scheduler. No release had it.

**How it showed.** A disk dropped two writes of one pack, the pack passed its check, and the old files went. The parity cannot make up for two faults in one column.

**Causes.** A sample was one block in every 256 KiB, but in a bad spell the scheduler cuts writes to 128 KiB, so every other one had none.
And a block within a value of zeros reads back right from a fresh file, whether or not it was written.
Apart from that, the parity began with its first column right after the last row, which is short. Damage across that border met the same columns in both.

**Fix.** The distance between samples follows from the scheduler's constant, and each reaches back to a record's checksum. The parity's columns go on from the last row's.

**Tests.** `LargePack.NorIfItDroppedOneOfTheShortWritesOfABadSpell`, `Pack.NorIfItsValuesAreZeros` and `LargePack.LosesNothingToLaterDamageOfUpToAMegabyte`.

**Cost.** By arithmetic, the samples take about 4.5% of a pack of 7 KB values, and took 1.6%. That is some 0.06 KB for a payment.
