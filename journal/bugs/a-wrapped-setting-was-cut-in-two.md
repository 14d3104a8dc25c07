# `node replace` broke a settings file with a wrapped list

**Found by** the outside check of the operator's tools.

**How it showed.** The command changed the members, and left a `shard.toml` that no longer parsed.

**Cause.** It replaced one line, which it found by its text. So it missed an indented key, and left the rest of a wrapped list behind.

**Fix.** The TOML parser says which lines a setting takes.

**Test.** `SettingsFile.ReplacesASettingHoweverItWasTyped`.

**Cost.** None.
