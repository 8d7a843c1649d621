# Video while every member uploads

This regression has been [fixed](bugs/video-stops-while-everyone-uploads.md).

## How it was found
The test that compares the swarm with the simulator among housemates failed 6 of 10 runs at fffa88c. In it every member's
uplink carries a bulk upload for 5 of the 8 s. The first guess was that the two had come apart. They had not: `tiles_seen`
averaged 0.49 over nine real runs, and was 0.47 over 100 simulated calls. But three calls gave anything from 0.39 to 0.62,
and the simulator's one draw was 0.39.

The level was what had moved. These are 100 simulated calls of that scenario, seed 5:

| commit | tiles seen | talker seen | frames on time | audio on time |
| --- | --- | --- | --- | --- |
| fedd233 | 0.83 | 0.83 | 0.93 | 0.9951 |
| c8992b8 | 0.80 | 0.82 | 0.92 | 0.9948 |
| 64800ff | 0.45 | 0.63 | 0.75 | 0.9988 |
| fffa88c | 0.47 | 0.65 | 0.77 | 0.9989 |
| fedd233, no housemates | 0.90 | 0.93 | 0.98 | 0.9992 |
| fffa88c, no housemates | 0.57 | 0.86 | 0.93 | 0.9993 |
| fffa88c, no upload | 1.00 | 0.99 | 1.00 | 1.0000 |

So it came with one of the 27 changes to `src/` between c8992b8 and 64800ff, and without housemates audio gained nothing by it.
`homes.toml` does not show it.

## What changed in the tests
The comparison keeps its 20%, its seed and its timing, and plays 24 calls where it played 3. Real runs then gave 0.40 to 0.49
against the simulator's 0.47. It says only that the two agree, so `test_tiles_go_on_while_everyone_uploads` asks for the
released level.
