# `quota set --files 20.000` set a limit of 20

**Found by** independent, model-run testing of typed input.

**Cause.** The parser accepted a fraction without a unit if it was whole. In much of the world, that point separates thousands.

**Fix.** One check refuses one to three digits, a point, and exactly three digits. It covers every argument that may have a fraction: `--files`, the `--size` of a quota or a disk, `--disk-size`,
and the ages of `du --since` and `rm --older-than`, where `1.440m` selected nearly every file. Integer options already refused a point.
A count needs a unit for any fraction. A quota's size below 1 MiB needs a unit, because a forgotten one stops every create.

The configuration file and `--set` still read `"1.125G"` as a fraction. A refusal there would keep a working node from starting after the upgrade.

**Cost.** A real fraction with three decimals needs a fourth, as in `1.1250T`.

**Tests.** `ByteSizeTest.ArgumentRefusesPointThatMaySeparateThousands`, and `test_bad_requests_name_their_cause_and_change_nothing`.
