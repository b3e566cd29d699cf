# The standby against 0.3.2, run by run

The standby's first figures were single runs on an overloaded machine. This entry compares 6444bfa ("New") with 5081176 ("0.3.2") on a
virtual machine with 32 AMD EPYC cores and Linux 6.18 that ran nothing else. [The manual](../docs/performance/standby.md) has the commands and the ranges.

## Method, and what was wrong with it

The versions alternated, with seeds 1, 2 and 3. The lab and the scenario files of 6444bfa ran both. "Off" is New with
`deployment.standby=false`, and "CDN" is New behind the buffering nginx that cuts 2% and repeats 2% of the requests.
The runs of 0.3.2 with default matches ran beside those of New.

To fit 28 minutes, four to six large scenarios and up to ten small ones ran at once. The plan was to stay under 70% CPU, and it failed:
the means were 56-85%, apart from 0.3.2's `bridge-freeze`. Nor does the mean show all the disturbance. At 60% CPU, up to 9% of the packets were late, and the control's p99
reached 7 s, against about 1 s in the least disturbed runs. The likely cause is that labs started and ended during other labs' measurements.

- A p99 near its control's p99 says little about relay losses. With under 100 samples, it is about the maximum.
- `no-spare` looks better behind the CDN than without it. Those runs came last, with the fewest late packets.
- Three runs of seed 1 took 11-15 s from launch to first byte. They started at about the same time; their logs were not examined.
- `bridge-freeze` ran at 30-35% CPU for 0.3.2 and at 71-76% for New.

## Repeats with two labs at a time

New's `site-loss` and `no-spare` then ran again as a pair, as did `steady` and `bulk`, and `bridge-freeze` with both versions side by side. The manual shows these runs in place of the first ones.
Of 0.3.2, only `bridge-freeze` was repeated. The first series had shown New as slower there, which unequal load explains.

Times are in seconds. The shares are `standby.byte_share` and `standby.byte_share_after_startup`, and "Late" is `lab.late_packet_share`.

| Scenario | Version | Seed | p50 | p99 | Samples | Control p99 | Slots | Share % | After start-up % | Launch p50 | Late % | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `site-loss` | New | 1 | 0.66 | 1.23 | 296 | 1.24 | 0.98 | 8.75 | 7.72 | 1.86 | 0 | 0 | 0 | 26 |
| `site-loss` | New | 2 | 0.68 | 1.13 | 302 | 1.18 | 0.98 | 8.27 | 7.64 | 1.82 | 0 | 0 | 0 | 25 |
| `site-loss` | New | 3 | 0.66 | 1.42 | 297 | 1.21 | 0.98 | 8.51 | 7.73 | 1.83 | 0 | 0 | 0 | 26 |
| `no-spare` | New | 1 | 0.6 | 1.41 | 130 | 0.88 | 0.99 | 6.15 | 5 | 1.86 | 0 | 0 | 0 | 25 |
| `no-spare` | New | 2 | 0.54 | 1.43 | 93 | 0.89 | 0.99 | 4.42 | 3.33 | 1.81 | 0.01 | 0 | 0 | 25 |
| `no-spare` | New | 3 | 0.58 | 1.53 | 126 | 1 | 0.99 | 6.04 | 4.81 | 1.9 | 0.02 | 0 | 0 | 26 |
| `bulk` | New | 1 | 1.41 | 9.16 | 96 | 6.41 | 1 | 3.24 | 2.91 | 1.97 | 0 | 0 | 0 | 24 |
| `bulk` | New | 2 | 1.28 | 9.52 | 79 | 3.84 | 1 | 3.43 | 2.76 | 1.79 | 0 | 0 | 0 | 22 |
| `bulk` | New | 3 | 1.26 | 10.93 | 90 | 1.97 | 0.99 | 3.5 | 3.09 | 1.95 | 0 | 0 | 0 | 22 |
| `steady` | New | 1 | 0.21 | 0.83 | 9 | 1.18 | 1 | 2.39 | 0.61 | 1.9 | 0 | 0 | 0 | 24 |
| `steady` | New | 2 | 0.61 | 1.21 | 39 | 1.18 | 1 | 2.89 | 1.21 | 1.8 | 0.01 | 0 | 0 | 22 |
| `steady` | New | 3 | 0.75 | 1.3 | 31 | 1.2 | 1 | 2.55 | 0.93 | 1.79 | 0.03 | 0 | 0 | 21 |

`bulk` keeps its long tail without the disturbance, and its control is high too:

| Version | Seed | Gap p99 | Download p50, Mbit/s | Upload p50, Mbit/s | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|
| New | 1 | 1.96 | 3 | 0.71 | 0 | 0 | 24 |
| New | 2 | 1.88 | 1.94 | 0.63 | 0 | 0 | 22 |
| New | 3 | 2.26 | 2.61 | 0.61 | 0 | 0 | 22 |

`bridge-freeze`:

| Version | Seed | First byte p50 | Slowest | Completed of 90 | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|
| 0.3.2 | 1 | 0.81 | 2.76 | 90 | 0 | 0 | 11 |
| 0.3.2 | 2 | 0.8 | 3.12 | 90 | 0 | 0 | 12 |
| 0.3.2 | 3 | 0.8 | 2.99 | 90 | 0 | 0 | 11 |
| New | 1 | 0.82 | 1.97 | 90 | 0 | 0 | 11 |
| New | 2 | 0.81 | 1.81 | 90 | 0 | 0 | 11 |
| New | 3 | 0.78 | 1.74 | 90 | 0 | 0 | 11 |

The remaining sections are the first series.

## Stalls

| Scenario | Version | Seed | p50 | p99 | Samples | Control p99 | Slots | Share % | After start-up % | Launch p50 | Late % | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `site-loss` | 0.3.2 | 1 | 0.58 | 4.52 | 303 | 1.33 | 1.93 |  |  | 3.25 | 0.51 | 0 | 0 | 79 |
| `site-loss` | 0.3.2 | 2 | 0.86 | 8.1 | 325 | 3.4 | 1.92 |  |  | 4.34 | 4.37 | 0 | 0 | 79 |
| `site-loss` | 0.3.2 | 3 | 0.84 | 8.65 | 328 | 3.67 | 1.92 |  |  | 3.96 | 5.3 | 0 | 0 | 81 |
| `site-loss` | New | 1 | 0.67 | 1.32 | 291 | 1.23 | 0.98 | 9.64 | 8.42 | 2.29 | 0.86 | 0 | 0 | 74 |
| `site-loss` | New | 2 | 0.76 | 1.83 | 306 | 1.28 | 0.98 | 9.78 | 8.72 | 2.03 | 0.71 | 0 | 0 | 70 |
| `site-loss` | New | 3 | 0.71 | 4.34 | 298 | 1.65 | 1.07 | 8.08 | 6.61 | 3.79 | 1.27 | 0 | 0 | 71 |
| `site-loss` | Off | 1 | 0.72 | 7.75 | 285 | 1.8 | 1.94 | 0 | 0 | 3.78 | 2.27 | 0 | 0 | 58 |
| `site-loss` | Off | 2 | 0.85 | 6.37 | 313 | 3.96 | 1.91 | 0 | 0 | 3.76 | 5.88 | 0 | 0 | 58 |
| `site-loss` | Off | 3 | 0.84 | 7.05 | 314 | 5.37 | 1.93 | 0 | 0 | 3.53 | 4.23 | 0 | 0 | 56 |
| `site-loss` | CDN | 1 | 0.71 | 3.1 | 303 | 1.58 | 1.04 | 8.5 | 7.84 | 11.07 | 1.6 | 0 | 0 | 84 |
| `site-loss` | CDN | 2 | 0.68 | 1.69 | 300 | 1.46 | 0.99 | 8.93 | 8.04 | 2.86 | 0.87 | 0 | 0 | 83 |
| `site-loss` | CDN | 3 | 0.84 | 4.51 | 302 | 2.5 | 1.04 | 8.85 | 7.84 | 3.3 | 2.67 | 0 | 0 | 83 |
| `third-lost` | 0.3.2 | 1 | 0.79 | 5.84 | 334 | 1.18 | 1.93 |  |  | 3.32 | 1.03 | 0 | 0 | 82 |
| `third-lost` | 0.3.2 | 2 | 0.91 | 8.13 | 340 | 4.8 | 1.91 |  |  | 3.63 | 6.78 | 0 | 0 | 81 |
| `third-lost` | 0.3.2 | 3 | 0.93 | 9.99 | 323 | 3.4 | 1.89 |  |  | 3.52 | 5.38 | 0 | 0 | 82 |
| `third-lost` | New | 1 | 0.67 | 1.34 | 202 | 1.96 | 0.98 | 7.64 | 6.26 | 1.84 | 1.03 | 0 | 0 | 75 |
| `third-lost` | New | 2 | 0.74 | 1.5 | 193 | 1.98 | 0.99 | 6.74 | 5.56 | 1.86 | 1.18 | 0 | 0 | 71 |
| `third-lost` | New | 3 | 0.64 | 1.31 | 202 | 1.3 | 0.98 | 7.19 | 5.99 | 1.8 | 1.2 | 0 | 0 | 72 |
| `third-lost` | CDN | 1 | 0.66 | 1.58 | 212 | 1.18 | 0.99 | 7.42 | 6.12 | 1.98 | 0.16 | 0 | 0 | 75 |
| `third-lost` | CDN | 2 | 0.66 | 1.38 | 200 | 1.15 | 0.99 | 5.63 | 4.16 | 2.38 | 0.12 | 0 | 0 | 78 |
| `third-lost` | CDN | 3 | 0.68 | 1.84 | 211 | 1.18 | 0.99 | 6.44 | 5.1 | 2.29 | 0.31 | 0 | 0 | 79 |
| `no-spare` | 0.3.2 | 1 | 2.18 | 5.02 | 133 | 1.49 | 1 |  |  | 3.22 | 0.48 | 0 | 0 | 78 |
| `no-spare` | 0.3.2 | 2 | 2.83 | 8.41 | 102 | 4.92 | 1.01 |  |  | 4.78 | 1.47 | 0 | 0 | 78 |
| `no-spare` | 0.3.2 | 3 | 2.75 | 6.04 | 116 | 3.33 | 1 |  |  | 5.62 | 1.2 | 0 | 0 | 78 |
| `no-spare` | New | 1 | 0.65 | 3.42 | 120 | 3.33 | 0.99 | 9.03 | 8.03 | 1.88 | 1.18 | 0 | 0 | 75 |
| `no-spare` | New | 2 | 0.63 | 5.01 | 111 | 5.22 | 0.99 | 8.31 | 7.61 | 1.81 | 1.15 | 0 | 0 | 72 |
| `no-spare` | New | 3 | 0.64 | 3.05 | 122 | 1.68 | 0.99 | 7.68 | 6.76 | 1.83 | 0.81 | 0 | 0 | 71 |
| `no-spare` | Off | 1 | 2.53 | 6.3 | 109 | 2.03 | 1.02 | 0 | 0 | 15.25 | 1.03 | 0 | 0 | 82 |
| `no-spare` | Off | 2 | 3.25 | 6.2 | 109 | 2.2 | 0.99 | 0 | 0 | 4.93 | 0.83 | 0 | 0 | 82 |
| `no-spare` | Off | 3 | 2.84 | 4.59 | 121 | 2.02 | 0.99 | 0 | 0 | 3.74 | 0.54 | 0 | 0 | 80 |
| `no-spare` | CDN | 1 | 0.57 | 1.23 | 144 | 1.05 | 0.99 | 6.79 | 5.5 | 1.96 | 0.02 | 0 | 0 | 67 |
| `no-spare` | CDN | 2 | 0.59 | 1.55 | 115 | 0.92 | 0.99 | 5.55 | 4.29 | 1.9 | 0.02 | 0 | 0 | 65 |
| `no-spare` | CDN | 3 | 0.59 | 1.49 | 137 | 0.89 | 0.99 | 6.38 | 5.2 | 1.94 | 0.04 | 0 | 0 | 65 |
| `bulk` | 0.3.2 | 1 | 4.03 | 51.58 | 91 | 11.84 | 0.98 |  |  | 3.13 | 1.09 | 0 | 0 | 77 |
| `bulk` | 0.3.2 | 2 | 5.27 | 52.66 | 80 | 6.32 | 0.97 |  |  | 2.97 | 1.7 | 0 | 0 | 77 |
| `bulk` | 0.3.2 | 3 | 6.49 | 48.85 | 85 | 7.44 | 0.95 |  |  | 3.2 | 1.56 | 0 | 0 | 79 |
| `bulk` | New | 1 | 1.4 | 8.71 | 101 | 3.08 | 0.98 | 4.85 | 4.56 | 2.58 | 0.42 | 0 | 0 | 73 |
| `bulk` | New | 2 | 1.31 | 25.22 | 76 | 5.19 | 0.99 | 3.52 | 2.68 | 2.2 | 0.51 | 0 | 0 | 69 |
| `bulk` | New | 3 | 1.38 | 11.12 | 97 | 2.17 | 0.97 | 5.79 | 5.23 | 2.36 | 0.62 | 0 | 0 | 71 |
| `bulk` | CDN | 1 | 1.74 | 13.48 | 78 | 4.83 | 1.01 | 3.33 | 3.26 | 15.33 | 0.36 | 0 | 0 | 84 |
| `bulk` | CDN | 2 | 1.36 | 32.14 | 88 | 1.62 | 0.98 | 4.97 | 4.42 | 2.24 | 0.32 | 0 | 0 | 83 |
| `bulk` | CDN | 3 | 1.37 | 7.64 | 104 | 3.33 | 0.98 | 5.92 | 5.37 | 4.42 | 0.48 | 0 | 0 | 83 |
| `steady` | 0.3.2 | 1 | 1.35 | 4.29 | 18 | 1.25 | 1.02 |  |  | 3.39 | 0.37 | 0 | 0 | 75 |
| `steady` | 0.3.2 | 2 | 1.96 | 7.83 | 44 | 4.97 | 1.02 |  |  | 3.21 | 1.24 | 0 | 0 | 70 |
| `steady` | 0.3.2 | 3 | 0.92 | 2.94 | 31 | 1.22 | 1.01 |  |  | 3.19 | 0.46 | 0 | 0 | 69 |
| `steady` | New | 1 | 0.77 | 1.83 | 20 | 1.85 | 1 | 5.06 | 2.36 | 3.07 | 3.52 | 0 | 0 | 58 |
| `steady` | New | 2 | 0.94 | 5.19 | 49 | 2.52 | 1.01 | 5.31 | 2.33 | 3.71 | 3.8 | 0 | 0 | 59 |
| `steady` | New | 3 | 0.91 | 4.41 | 20 | 1.81 | 1 | 4.22 | 1.76 | 5.01 | 2.33 | 0 | 0 | 58 |
| `steady`, default matches | 0.3.2 | 1 | 0.99 | 3.01 | 25 | 4.87 | 2.01 |  |  | 3.19 | 8.88 | 0 | 0 | 61 |
| `steady`, default matches | 0.3.2 | 2 | 0.58 | 2.49 | 68 | 1.92 | 1.99 |  |  | 3.25 | 3.04 | 0 | 0 | 60 |
| `steady`, default matches | 0.3.2 | 3 | 0.52 | 1.78 | 42 | 2.52 | 2 |  |  | 3.13 | 3.49 | 0 | 0 | 60 |
| `steady`, default matches | New | 1 | 0.85 | 7.01 | 10 | 7.19 | 1.05 | 4.73 | 3.36 | 1.83 | 9.01 | 0 | 0 | 60 |
| `steady`, default matches | New | 2 | 0.75 | 3.68 | 34 | 2.6 | 1.02 | 4.43 | 2.96 | 1.81 | 3.88 | 0 | 0 | 59 |
| `steady`, default matches | New | 3 | 0.67 | 1.39 | 24 | 2.62 | 1.03 | 5.69 | 4.52 | 1.82 | 3.19 | 0 | 0 | 59 |

Further figures of `bulk`:

| Version | Seed | Gap p99 | Download p50, Mbit/s | Upload p50, Mbit/s | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|
| 0.3.2 | 1 | 9.82 | 2.68 | 0.56 | 0 | 0 | 77 |
| 0.3.2 | 2 | 15.07 | 1.81 | 0.54 | 0 | 0 | 77 |
| 0.3.2 | 3 | 9.52 | 2.14 | 0.52 | 0 | 0 | 79 |
| New | 1 | 3.34 | 2.66 | 0.65 | 0 | 0 | 73 |
| New | 2 | 3.35 | 1.52 | 0.6 | 0 | 0 | 69 |
| New | 3 | 3.72 | 2.26 | 0.55 | 0 | 0 | 71 |
| CDN | 1 | 8.19 | 2.85 | 0.75 | 0 | 0 | 84 |
| CDN | 2 | 2.27 | 1.91 | 0.65 | 0 | 0 | 83 |
| CDN | 3 | 2.98 | 2.06 | 0.59 | 0 | 0 | 83 |

## `bridge-freeze`

| Version | Seed | First byte p50 | Slowest | Completed of 90 | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|---|
| 0.3.2 | 1 | 0.81 | 3.28 | 90 | 0 | 0 | 30 |
| 0.3.2 | 2 | 0.81 | 2.85 | 90 | 0 | 0 | 31 |
| 0.3.2 | 3 | 0.77 | 2.8 | 90 | 0 | 0 | 35 |
| New | 1 | 1.04 | 2.76 | 90 | 0 | 0 | 72 |
| New | 2 | 1.27 | 4.03 | 90 | 0 | 0 | 76 |
| New | 3 | 0.93 | 5.15 | 90 | 0 | 0 | 71 |

## `outage-in-full-pool`

| Version | Seed | Share served after the outage | Streams not opened | Broken | Violations | CPU % |
|---|---|---|---|---|---|---|
| 0.3.2 | 1 | 0 | 26 | 8 | 8 (P1) | 70 |
| 0.3.2 | 2 | 0 | 26 | 8 | 8 (P1) | 71 |
| 0.3.2 | 3 | 0 | 26 | 8 | 8 (P1) | 72 |
| New | 1 | 1 | 0 | 0 | 0 | 73 |
| New | 2 | 1 | 0 | 0 | 0 | 70 |
| New | 3 | 1 | 0 | 0 | 0 | 70 |

## Small fault scenarios

These are the reproductions of bugs in 0.3.2, with two to six clients and default settings. Lists are in the order of the seeds.

| Fault | Version | Verdict | Broken | Violations | Figure | Values | CPU % |
|---|---|---|---|---|---|---|---|
| Fronts blocked, then both relays leave | 0.3.2 | fail, fail, fail | 2, 2, 2 | 0, 0, 0 | Longest chat wait | 64.15, 64.47, 64.5 | 71, 66, 67 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 1.3, 0.77, 1.9 | 72, 68, 70 |
| One of two bridges delayed by 2 s for 80 s | 0.3.2 | fail, fail, fail | 2, 3, 6 | 2 (P1), 3 (P1), 6 (P1) | Longest chat wait | 60.41, 62.67, 62.1 | 76, 71, 71 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 10.25, 13.19, 8.31 | 59, 59, 58 |
| No broker; one relay is offline for 10 s, then the other leaves | 0.3.2 | fail, fail, fail | 2, 2, 2 | 0, 0, 0 | Longest chat wait | 64.58, 64.34, 64.55 | 72, 66, 68 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 2.99, 1.15, 1.45 | 58, 60, 56 |
| Fronts blocked, then 35 s without a link | 0.3.2 | fail, fail, fail | 2, 2, 2 | 0, 0, 0 | Longest chat wait | 64.44, 64.52, 70.45 | 80, 79, 76 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 36.13, 36.37, 35.96 | 72, 67, 69 |
| STUN down, then both relays leave | 0.3.2 | fail, fail, fail | 2, 2, 1 | 2 (P1), 2 (P1), 1 (P1) | Longest chat wait | 64.16, 64.53, 64.52 | 78, 77, 74 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 0.82, 1.9, 3.68 | 66, 67, 65 |
| 10% loss at the bridge for 100 s | 0.3.2 | fail, fail, fail | 0, 0, 0 | 0, 3 (P2), 0 | Longest download wait; slowest page | 18.72, 82.62, 32.65; 45.15, none, 102.3 | 70, 66, 67 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 3.49, 9.08, 5.43; 15.85, 30.83, 21.36 | 73, 69, 71 |
| Uplink of 10 or 32 kbit/s | 0.3.2 | fail, fail, fail | 0, 0, 0 | 5 (P6), 4 (P6), 3 (P6) | Chat p99 at 10; at 32 kbit/s; healthy paths closed | 41.87, 33.4, 30.28; 11.19, 10.61, 10.34; 5, 8, 4 | 85, 84, 83 |
|  | New | fail, pass, fail | 0, 0, 0 | 1 (P6), 0, 0 |  | 9.03, 4.8, 9.22; 2.02, 1.22, 1.28; 0, 0, 0 | 79, 78, 78 |
| The same, with two relays killed every 12 s | 0.3.2 | fail, fail, fail | 0, 2, 0 | 5 (P6), 8 (P1, P6), 6 (P6) | Chat p99 at 10; at 32 kbit/s; healthy paths closed | 39.04, 71.08, 41.45; 13.5, 11.72, 13.04; 1, 0, 3 | 69, 64, 65 |
|  | New | pass, pass, pass | 0, 0, 0 | 0, 0, 0 |  | 7.72, 28.55, 20; 6.28, 4.76, 6.35; 0, 0, 0 | 79, 72, 80 |

New's one violation was an offer at 10 kbit/s that had no reply for 19 s. Its two failures also exceed the chat's limit of 5 s.
The scenario with killed relays sets no limit on the chat. Both predate ce22cd1, which changed the detection of a throttled link.

Two scripts ran three times each, always with seed 1, and each with its version's own lab:

| Test | 0.3.2 | New | Target |
|---|---|---|---|
| Eight mobile users behind random ports, launch to an HTTPS response: median | 23.6, 29.8, 19.1 s | 2.0, 2.0, 2.0 s | 6 s |
| The slowest of them | 43.7, 39.9, 37.8 s | 7.6, 7.6, 7.0 s | |
| The only front is blocked: relay losses survived, of 4 | 1, 1, 1 | 4, 4, 4 | 4 |

## After the TCP carrier and the new congestion control

79bc06f4 against 5081176, alternately, with seeds 1 to 3, two scenarios at a time on an otherwise idle machine (CPU 20 to 22%). No stream or promise broke.

| Scenario | Version | Stall p99, s | Samples | Control p99, s | Stall p50, s |
|---|---|---|---|---|---|
| `site-loss` | 0.3.2 | 4.56, 5.49, 5.74 | 291, 280, 299 | 1.08, 1.40, 1.10 | 0.50, 0.59, 0.55 |
| | New | 1.41, 1.43, 1.59 | 299, 299, 299 | 1.10, 1.12, 1.18 | 0.72, 0.66, 0.68 |
| `steady`, default matches | 0.3.2 | 1.80, 1.06, 2.22 | 24, 64, 45 | 1.31, 1.32, 1.29 | 0.63, 0.30, 0.23 |
| | New | 1.04, 1.54, 1.86 | 14, 40, 33 | 1.15, 1.21, 1.21 | 0.55, 0.62, 0.69 |

The p99 of 7 s with default matches did not recur, so it came from the disturbed host. With so few samples that p99 is the maximum: 0.9, 1.3 and 1.5 times the control.
The median is higher than with a spare. `site-loss` had 1.13 to 1.42 s at 6444bfa; the two builds were not run alternately, so a small regression is not excluded.

ac4d4752 against 5081176 in the same way, at 20 to 33% CPU. The hypervisor delayed seed 1 of 0.3.2 and seed 2 of New.

| Scenario | Version | Stall p99, s | Samples | Control p99, s | Stall p50, s |
|---|---|---|---|---|---|
| `bulk` | 0.3.2 | 15.8, 15.9, 13.1 | 78, 87, 109 | 2.86, 1.79, 5.83 | 2.99, 2.90, 3.04 |
| | New | 7.85, 5.10, 9.61 | 102, 95, 91 | 1.68, 5.32, 4.91 | 1.18, 1.30, 1.33 |
| `no-spare` | 0.3.2 | 3.76, 4.17, 3.40 | 145, 109, 137 | 0.85, 0.93, 0.90 | 2.09, 1.97, 1.96 |
| | New | 1.21, 1.21, 1.05 | 118, 104, 135 | 1.01, 0.99, 1.01 | 0.59, 0.61, 0.61 |

The 49 to 53 s of 0.3.2 in `bulk` above were mostly the disturbed host. Runs of `bulk` that were cut to 68 s gave 4.3 to 4.6 s on half as many samples, and one other full run 11.6 s.

## After the changes to the takeover

Three scenarios ran side by side. [The takeover](takeover.md) describes the changes. Cells are the stall's p99 and, in parentheses, the control's.

| Scenario | Build | By seed, s | CPU, % |
|---|---|---|---|
| `site-loss` | 3d8ddcad | 1.36 (1.28), 1.32 (1.13), 1.29 (1.17) | 64, 48, 33 |
| | 55b38fa3, Off; CDN | 4.63 (1.37), 4.07 (1.22); 1.37 (1.19), 1.30 (1.14) | 30-49 |
| `third-lost` | 3d8ddcad | 1.28 (1.21), 1.11 (1.26), 1.38 (1.13) | 42, 40, 34 |
| | 5081176 | 5.31 (1.17), 5.55 (1.18), 6.27 (1.05) | 49, 36, 43 |
| | 55b38fa3, Off; CDN | 8.26 (1.35); 1.26 (1.14) | 37 |
| `no-spare` | 3d8ddcad | 1.11 (1.06), 0.87 (1.02), 1.04 (1.02) | 60, 45, 32 |
| | 55b38fa3, Off; CDN | 4.29 (1.00); 1.51 (1.06) | 29 |
| `bulk` | 3d8ddcad | 5.15 (1.36), 4.08 (3.23), 3.61 (1.65), 2.90 (1.12) | 64, 41, 46, 39 |
| | 55b38fa3 | 5.64 (6.74), 3.31 (1.38), 14.7 (1.46), 4.43 (1.70), 3.80 (1.42) | 29-48 |
| | 55b38fa3, Off; CDN | 11.0 (3.07); 3.81 (1.77) | 42 |
| `steady`, seeds 2 and 3 | 3d8ddcad | 1.29 (1.18), 1.51 (1.14) | 42, 40 |

These builds had a trace of the engine, which was on only in `bulk` with all defaults. With only the changes in the session, `site-loss` gave 1.27 and 1.24 s, `no-spare` 1.12 s, and `steady` 1.21 s against a control of 1.25.
One run of `bulk` on that build gave 32 s while the hypervisor withheld half of the CPU time.

## The last builds of 0.4.0

I packed too many labs into the run of the final code, 421b2afb: six, where four or five had been clean. The mean CPU stayed near 70%, but the controls rose to 2-6 s.
The repeat with four labs met a hypervisor that withheld a quarter of the CPU. So the final code has no undisturbed run, and the manual says so.
Its rows of New are those of 3d8ddcad above, seed 2 of 10fd2edf, and `bulk` of 76e27551. `mobile-churn`, the TCP download, the browser page's figures and `steady` on 0.3.2 were not repeated.

Each line has the stall's p50, p99 and samples, the control's p99, slots, the standby's share and that after start-up, and launch p50. Then follow the stall's p90 or, for `bulk`,
the gap's p99 and the median rates. After the bar are late packets in percent, broken streams, violations and CPU. "old" is 5081176, and "s" the seed.

d1a880b2 with the standby off, alternating with 5081176:

```
bulk off  s1: 2.94 20.08 89 1.39 1.04 0 0 3.23 5.02 3.38 0.72 | 0.02 0 0 47.2
bulk off  s2: 2.6 5.81 81 1.31 1.02 0 0 2.86 4.27 1.83 0.65 | 0.02 0 0 44.48
bulk off  s3: 2.75 6.99 103 3.41 1.03 0 0 3.04 3.3 2.61 0.55 | 0.02 0 0 44.37
bulk old  s1: 3.39 11.87 94 3.55 1.01 - - 3.22 7.48 2.53 0.77 | 0.02 0 0 58.42
bulk old  s2: 2.74 7.71 84 1.48 1 - - 2.88 5.04 1.75 0.64 | 0.02 0 0 57.77
bulk old  s3: 2.88 11.07 105 6.68 1 - - 3.5 5.75 2.38 0.53 | 0.03 0 0 57.3
no-spare off  s1: 2.04 3.84 137 0.96 1 0 0 3.03 | 0.04 0 0 45.44
no-spare off  s2: 1.9 3.31 115 1.11 1 0 0 3 | 0.07 0 0 42.37
no-spare off  s3: 2.05 3.92 144 1.03 0.99 0 0 2.99 | 0.05 0 0 42.61
no-spare old  s1: 2.12 4.89 149 0.82 0.99 - - 3.11 | 0 0 0 56.46
no-spare old  s2: 2.04 5.3 112 0.9 1 - - 3.02 | 0.04 0 0 55.87
no-spare old  s3: 2.04 3.72 133 0.99 1 - - 2.94 | 0.03 0 0 54.7
site-loss off  s1: 0.61 5.53 284 1.17 1.94 0 0 3.19 2.53 | 0.01 0 0 47.85
site-loss off  s2: 0.52 5.64 312 1.19 1.94 0 0 3.18 2.67 | 0.02 0 0 44.72
site-loss off  s3: 0.36 4.34 301 1.07 1.94 0 0 3.01 2.56 | 0 0 0 45.02
site-loss old  s1: 0.57 4.82 301 1.35 1.93 - - 3.29 2.88 | 0 0 0 59.45
site-loss old  s2: 0.55 5.23 281 1.38 1.94 - - 3.23 2.83 | 0.01 0 0 58.76
site-loss old  s3: 0.5 5.42 316 1.23 1.93 - - 3.13 3.13 | 0.03 0 0 57.61
third-lost off  s1: 0.71 7.83 322 1.12 1.92 0 0 3.22 3.39 | 0 0 0 47.92
third-lost off  s2: 0.86 5.25 334 1.18 1.92 0 0 3.17 4.06 | 0.01 0 0 44.73
third-lost off  s3: 0.59 6.74 347 1.25 1.92 0 0 3.03 3.5 | 0 0 0 45.07
third-lost old  s1: 0.65 5.65 321 1.22 1.92 - - 3.26 3.56 | 0.01 0 0 59.47
third-lost old  s2: 0.66 5.31 330 1.13 1.92 - - 3.17 3.67 | 0 0 0 58.77
third-lost old  s3: 0.74 6.52 306 1.25 1.93 - - 3.11 3.87 | 0.02 0 0 57.61
```

A build with the takeover of downloads that was later reverted:

```
bulk cdn  s1: 1.12 2.95 111 2.33 1.05 4.33 3.93 2.19 1.63 3.06 0.8 | 0.04 0 0 56.35
bulk cdn  s2: 0.92 2.58 72 1.48 1.01 3.47 3.19 2.22 1.56 2.11 0.66 | 0.08 0 0 49.6
bulk cdn  s3: 1.02 3.36 108 1.62 1.02 5.9 5.56 1.81 1.29 2.81 0.61 | 0.06 0 0 49.82
bulk off  s1: 2.79 6.2 104 1.79 1.03 0 0 3.34 3.99 2.72 0.67 | 0.01 0 0 66.64
bulk off  s2: 2.78 7.05 82 1.9 1.02 0 0 2.92 3.46 2.09 0.54 | 0.02 0 0 60.24
bulk off  s3: 2.92 9.22 96 1.75 1.04 0 0 3.25 7 2.87 0.56 | 0.03 0 0 60.9
no-spare cdn  s1: 0.63 1.23 126 0.98 0.99 6.48 5.16 1.95 | 0.01 0 0 53.44
no-spare cdn  s2: 0.58 1.1 103 1.04 0.99 5.31 4.17 1.81 | 0.07 0 0 46.72
no-spare cdn  s3: 0.57 1.09 127 1.08 0.99 6.19 4.88 1.76 | 0.01 0 0 47.86
no-spare off  s1: 2.07 6.42 135 0.95 1 0 0 3.19 | 0.03 0 0 64.4
no-spare off  s2: 1.88 2.64 104 1 1 0 0 3 | 0.08 0 0 58.48
no-spare off  s3: 1.98 3.01 114 1.01 1 0 0 2.99 | 0.03 0 0 57.54
site-loss cdn  s1: 0.67 1.77 265 1.15 0.98 8.36 7.7 1.9 1 | 0.04 0 0 55.73
site-loss cdn  s2: 0.65 1.39 256 1.14 0.98 7.89 7.12 1.87 1 | 0.03 0 0 48.97
site-loss cdn  s3: 0.67 1.22 238 1.21 0.98 7.27 6.57 1.83 1.01 | 0.02 0 0 50.35
site-loss off  s1: 0.49 5.35 280 1.31 1.94 0 0 3.32 2.79 | 0.02 0 0 67.63
site-loss off  s2: 0.49 3.66 297 1.13 1.94 0 0 3.21 2.3 | 0.02 0 0 61.1
site-loss off  s3: 0.53 4.5 315 1.4 1.94 0 0 3.19 2.51 | 0.03 0 0 61.12
third-lost cdn  s1: 0.59 1.2 207 1.2 0.98 6.61 5.35 1.91 1 | 0.01 0 0 55.71
third-lost cdn  s2: 0.59 1.23 222 1.24 0.98 6.48 5.47 1.87 0.98 | 0.05 0 0 48.97
third-lost cdn  s3: 0.59 1.23 192 1.15 0.98 5.82 4.85 1.87 0.98 | 0.02 0 0 50.34
third-lost off  s1: 0.87 6.08 305 1.26 1.92 0 0 3.24 4.1 | 0.01 0 0 67.63
third-lost off  s2: 0.81 5.35 328 1.33 1.93 0 0 3.14 3.95 | 0.02 0 0 61.08
third-lost off  s3: 0.57 5.61 327 1.19 1.93 0 0 3.14 3.94 | 0.01 0 0 61.12
udp-cut-long new  s1: 2.28 3.26 18 1.11 1.34 3.65 2.42 1.84 | 0.16 0 0 54.45
udp-cut-long new  s2: 2.61 5.82 18 1.18 1.32 4.6 3.57 1.88 | 0.15 0 0 47.67
udp-cut-long new  s3: 2.33 4.6 18 1.51 1.35 4.54 3.71 1.72 | 0.09 0 0 48.72
udp-cut-long off  s1: 5.97 7.94 29 1.06 2.35 0 0 3.24 | 0.01 0 0 64.39
udp-cut-long off  s2: 6.54 9.8 29 1.1 2.37 0 0 3.17 | 0.1 0 0 58.78
udp-cut-long off  s3: 6.44 9.92 26 1.28 2.37 0 0 3.04 | 0.11 0 0 59.32
udp-cut-long old  s1: inf inf 32 1.32 2.08 - - 3.19 | 0.02 18 0 64.41
udp-cut-long old  s2: inf inf 30 1.19 2.1 - - 3.08 | 0.1 18 0 58.55
udp-cut-long old  s3: inf inf 26 1.26 2.08 - - 3.09 | 0.12 18 0 59.43
```

10fd2edf ("base") against that takeover ("trial"), then 76e27551 against it in `bulk` alone. In seeds 1 and 3 of the first series the hypervisor withheld 11-37% of the CPU; their p99 was 0.9 to 75 s, and at 28% and 37% both versions had offers without a reply in 10 s.

```
site-loss base s2: 0.67 1.69 276 1.19 0.98 7.53 6.67 1.89 1.01 | 0.12 0 0 67
site-loss trial s2: 0.67 1.41 265 1.15 0.98 7.49 6.8 1.89 1 | 0.21 0 0 59
third-lost base s2: 0.65 1.23 200 1.25 0.99 6.1 5.11 1.88 0.98 | 0.11 0 0 67
third-lost trial s2: 0.59 1.19 207 1.14 0.98 6 4.65 1.89 0.98 | 0.3 0 0 59
third-lost old s5: 0.73 5.71 342 1.21 1.92 - - 3.13 3.57 | 0.1 0 0 67
third-lost off s5: 0.82 5.45 334 1.15 1.93 0 0 3.13 3.56 | 0.14 0 0 59
no-spare base s2: 0.58 0.96 113 0.98 0.99 5.31 4.47 2.05 | 0.17 0 0 65
no-spare trial s2: 0.57 1.05 111 1.04 0.99 5.81 4.74 1.89 | 0.22 0 0 55
bulk base s2: 1.09 5.02 85 3.18 0.99 5.15 4.68 2.55 2.67 2.2 0.56 | 0.35 0 0 68
bulk trial s2: 0.89 12.21 78 6.25 0.96 7.4 6.89 3.88 9.91 2.24 0.61 | 0.72 0 0 62

bulk base s1: 1.2 4.49 89 7.23 1.05 4.41 4.11 2.16 2.84 2.83 0.83 | 0.05 0 0 48
bulk base s2: 1.04 3.27 92 1.9 1.02 4.28 3.77 1.87 2.1 1.88 0.65 | 0.05 0 0 48
bulk base s3: 1.12 3.69 109 1.48 1.03 4.19 3.9 1.83 1.64 2.81 0.6 | 0.06 0 0 48
bulk trial s1: 1.07 3.55 97 1.68 1.04 3.67 3.28 1.98 2.34 3.44 0.85 | 0.01 0 0 43
bulk trial s2: 0.87 3.42 82 1.52 1.01 4.11 3.67 1.87 2.49 2.24 0.65 | 0 0 0 43
bulk trial s3: 0.97 13.08 93 1.23 1 5.4 5.24 1.96 3.04 2.5 0.61 | 0 0 0 43
```

421b2afb alternating with 5081176, and then its repeat. Cells are p99 (samples, control's p99, standby's share in percent) by seed.

| Scenario | 5081176, five labs | 421b2afb, six labs | 421b2afb, CPU withheld |
|---|---|---|---|
| `site-loss` | 4.43 (293, 1.29), 4.35 (296, 1.35), 5.43 (323, 2.78) | 6.38 (282, 4.43, 9.7), 2.01 (287, 2.00, 10.3), 4.33 (280, 3.33, 11.0) | 14.8 (260, 6.86, 7.7), 1.96 (262, 1.68, 9.3), 1.58 (263, 1.19, 8.0) |
| `third-lost` | 6.09 (312, 1.37), 5.78 (331, 1.26), 9.56 (308, 3.63) | 1.69 (205, 2.22, 8.5), 1.97 (210, 2.16, 7.6), 4.76 (208, 3.38, 7.3) | 20.3 (214, 9.59, 7.2), 1.56 (208, 1.38, 7.4), 1.26 (190, 1.19, 6.0) |
| `no-spare` | 4.38 (130, 0.91), 4.09 (128, 1.14), 5.72 (130, 2.79) | 3.66 (139, 2.25, 9.3), 3.11 (105, 2.13, 7.3), 4.38 (143, 3.57, 9.7) | 7.71 (133, 4.50, 9.9), 2.04 (115, 1.22, 7.3), 1.01 (139, 1.05, 7.2) |
| `bulk` | 15.4 (100, 8.15), 12.6 (82, 5.17), 30.2 (92, 4.12) | 15.4 (91, 2.92, 6.0), 18.5 (77, 3.35, 4.6), 18.8 (98, 5.88, 6.0) | 48.1 (103, 17.4, 6.4), 5.52 (76, 2.51, 5.2), 4.71 (100, 1.84, 4.8) |
| `steady` | | 1.04 (17, 2.63, 4.2), 3.09 (33, 2.00, 4.2), 4.31 (24, 4.36, 4.6) | |
| `udp-cut` | 38.8 (28, 1.94), 39.5 (31, 1.45), 39.4 (28, 1.26) | 5.55 (18, 1.25, 6.2), 18.6 (22, 1.93, 6.4), 21.1 (18, 1.54, 6.0) | |

On a quiet host, an earlier build gave 4.3, 5.2 and 5.8 s in `udp-cut`. On four cores, `bridge-freeze` of the final code gave 1.80, 3.35 and 1.89 s against 3.02, 3.37 and 3.01 s.
Three disturbed runs of `launch-without-udp` had a p90 of 2.9, 8.9 and 3.4 s. The matching page's runs are of d1a880b2 and 666af266, apart from `random-nat-churn`.

### 421b2afb on quiet hosts

The disturbed runs could not exclude a regression, so the same commit ran again, three labs at once, with under 1% of the CPU withheld and under 0.5% of the packets late. No stream or promise broke.
The first three rows ran on one host at 32-36% CPU, and the others on another at 14-18%. A further round on the second host was ended early, and its results were not read.

| Scenario | p99 (samples, control's p99, standby's share after start-up in percent), by seed | Earlier builds, p99 |
|---|---|---|
| `site-loss` | 1.47 (258, 1.23, 6.8), 1.25 (266, 1.37, 7.5), 1.18 (255, 1.22, 7.3) | 1.29-1.69 |
| `third-lost` | 1.27 (211, 1.22, 5.4), 1.09 (204, 1.20, 4.8), 1.19 (213, 1.14, 5.1) | 1.11-1.38 |
| `bulk` | 3.32 (109, 1.35, 3.8), 6.87 (80, 1.77, 3.1), 4.32 (92, 1.67, 3.6) | 2.9-5.2 |
| `no-spare` | 1.35 (152, 0.98, 6.3), 1.00 (109, 1.02, 4.5), 1.13 (152, 1.02, 6.3) | 0.87-1.11 |
| `steady` | 1.18 (18, 1.27, 0.74), 1.26 (43, 1.12, 1.24), 1.64 (28, 1.24, 1.20) | 1.29-1.51 |
| `udp-cut` | 4.28 (18, 1.26, 3.2), 4.63 (18, 1.12, 4.3), 4.36 (18, 1.41, 5.0) | 4.3-5.8 |

`bulk` and `no-spare` each have one run above the earlier range. Their p99 is one of the two worst samples, so three runs do not show whether that is a change.
