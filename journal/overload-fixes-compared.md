# What the fixes for overload changed elsewhere

Every shipped scenario, on its own seed, scaled to about 20,000 peer-seconds. Each cell is before, then after the fixes for
[flooded lines](bugs/redundancy-keeps-a-line-flooded.md), [silence](bugs/silence-crowds-out-the-talker.md),
[uploads](bugs/video-stops-while-everyone-uploads.md), [claims](bugs/false-claim-behind-a-bucket.md) and the others
that came with them.

So few calls show only large changes. Fixes to the log and the tree came between the two builds too. The second build
lacks the last narrowing of the claim check and of an idle member's share, and a deaf root's stepping down.

| scenario | calls | audio on time | frames on time, or a gallery's tiles seen | `talker_kbps` | `wire_ratio` | delay p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `blameless` | 41 | 0.9298, 0.9295 | 0.914, 0.907 | 598, 596 | 1.41, 1.42 | 1065, 1024 |
| `bottleneck` | 6 | 0.9855, 0.9807 | 0.699, 0.697 | 604, 600 | 1.21, 1.20 | 795, 827 |
| `bursts-200` | 16 | 0.8639, 0.8578 | 0.791, 0.787 | 530, 518 | 1.90, 1.93 | 811, 836 |
| `bursts-50` | 16 | 0.9820, 0.9838 | 0.958, 0.963 | 659, 664 | 1.78, 1.76 | 487, 475 |
| `bursts` | 5 | 0.9812, 0.9812 | 0.945, 0.957 | 802, 816 | 1.68, 1.67 | 524, 500 |
| `cellular` | 11 | 0.9759, 0.9767 | 0.937, 0.946 | 853, 860 | 1.19, 1.19 | 696, 680 |
| `crowd` | 6 | 1.0000, 1.0000 | 0.998, 0.999 | 898, 901 | 1.42, 1.42 | 274, 270 |
| `deep-buckets` | 14 | 1.0000, 0.9999 | 1.000, 1.000 | 1813, 1812 | 1.10, 1.11 | 147, 154 |
| `evening` | 9 | 0.9974, 0.9976 | 0.996, 0.996 | 790, 791 | 1.16, 1.16 | 211, 195 |
| `far-regions` | 26 | 0.9998, 0.9998 | 1.000, 1.000 | 729, 729 | 1.17, 1.17 | 248, 244 |
| `gallery` | 22 | 0.9975, 0.9972 | 0.977, 0.977 | 1086, 1117 | 1.41, 1.43 | 303, 307 |
| `half-finished` | 12 | 0.9571, 0.9564 | 0.955, 0.955 | 683, 681 | 1.43, 1.45 | 201, 203 |
| `handoff` | 18 | 0.9997, 0.9997 | 0.999, 0.999 | 694, 694 | 1.17, 1.17 | 152, 152 |
| `homes` | 13 | 0.9989, 0.9989 | 0.998, 0.996 | 739, 738 | 1.16, 1.16 | 211, 248 |
| `host-loss-bursts` | 24 | 0.9833, 0.9815 | 0.959, 0.957 | 762, 758 | 1.54, 1.56 | 463, 471 |
| `host-loss-wired` | 24 | 0.9999, 0.9998 | 0.998, 0.998 | 790, 791 | 1.47, 1.47 | 238, 238 |
| `host-loss` | 25 | 0.9991, 0.9992 | 0.998, 0.997 | 756, 758 | 1.47, 1.49 | 244, 260 |
| `hosts-alone` | 26 | 0.9991, 0.9992 | 0.998, 0.998 | 736, 736 | 1.16, 1.16 | 164, 164 |
| `large-region` | 26 | 0.9990, 0.9990 | 0.998, 0.999 | 755, 755 | 1.18, 1.18 | 158, 156 |
| `loss-10` | 16 | 1.0000, 1.0000 | 1.000, 1.000 | 690, 690 | 1.45, 1.45 | 211, 207 |
| `loss-15` | 16 | 1.0000, 1.0000 | 1.000, 1.000 | 690, 689 | 1.56, 1.56 | 229, 229 |
| `loss-20` | 16 | 1.0000, 1.0000 | 0.999, 0.999 | 689, 689 | 1.69, 1.69 | 252, 248 |
| `meetings` | 21 | 1.0000, 1.0000 | 0.988, 0.990 | 934, 940 | 1.21, 1.21 | 205, 236 |
| `no-public-address` | 23 | 0.9999, 0.9999 | 0.999, 0.999 | 907, 907 | 1.17, 1.18 | 160, 178 |
| `outage-untold` | 26 | 0.9996, 0.9995 | 0.999, 0.999 | 724, 724 | 1.16, 1.16 | 147, 160 |
| `phones` | 30 | 0.9999, 0.9999 | 0.984, 0.988 | 887, 891 | 1.18, 1.18 | 360, 344 |
| `regional-outage` | 26 | 0.9991, 0.9986 | 0.998, 0.998 | 742, 742 | 1.16, 1.16 | 164, 166 |
| `sudden-caps` | 76 | 0.9606, 0.9568 | 0.520, 0.515 | 469, 462 | 1.41, 1.45 | 754, 770 |
| `thin-far` | 30 | 0.9999, 0.9999 | 0.900, 0.904 | 270, 271 | 1.37, 1.36 | 549, 549 |
| `thin-listeners` | 24 | 0.9997, 0.9997 | 0.901, 0.901 | 1053, 1053 | 1.16, 1.16 | 130, 133 |

Only `sudden-caps` had violations: 2 `overbooked` before and 6 after. In 80 calls of its group `everyone` alone, the final build had 6
where the old one had 14. That fault is older than these fixes, and is still there. In `half-finished`, 25 peers said
`disconnected` where 17 had; that was not traced.
