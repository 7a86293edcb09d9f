# The baseline, and the final commit against it

The tag `baseline` is 4891e7301db75acf4d14a40e418fc665d852be41. It alternated with e879c4a on `peak.toml`, 10 s per run,
on a 32-vCPU virtual machine. Figures are p50/p99/p99.9/p99.99/max in µs. All runs verified, with no miss or election.
The baseline does not report steal time. The host's noise exceeds any difference between the commits.

| Commit | Profile | Round | Client | Commit latency | Worst second | Steal, ms |
|---|---|---|---|---|---|---|
| baseline | emulated | 1 | 139/340/1311/2966/4527 | 84/161/188/459/1087 | 4391 | |
| baseline | emulated | 2 | 133/356/1278/2867/6338 | 80/157/196/498/1721 | 5505 | |
| baseline | emulated | 3 | 128/278/8651/34079/39422 | 76/148/172/346/972 | 38797 | |
| baseline | emulated | 4 | 115/232/320/598/1225 | 74/138/160/179/311 | 946 | |
| baseline | emulated | 5 | 137/362/1425/2572/4011 | 83/163/510/1368/1802 | 3195 | |
| e879c4a | emulated | 1 | 148/3719/12648/22544/25780 | 81/448/2146/2916/3127 | 25690 | 12210 |
| e879c4a | emulated | 2 | 126/299/1163/2769/3504 | 76/157/680/2261/3107 | 3178 | 690 |
| e879c4a | emulated | 3 | 112/274/852/1728/2862 | 71/138/165/222/354 | 2245 | 40 |
| e879c4a | emulated | 4 | 133/326/872/2015/3857 | 78/150/202/860/1316 | 3293 | 990 |
| e879c4a | emulated | 5 | 139/541/2179/4178/6711 | 80/152/412/1728/2187 | 5800 | 5210 |
| baseline | disk | 1 | 1573/6586/14680/30409/37375 | 1147/5571/8847/11207/11955 | 36438 | |
| baseline | disk | 2 | 754/6095/18481/22544/22890 | 586/5243/17302/21889/22683 | 22890 | |
| baseline | disk | 3 | 1114/6717/16712/24773/32494 | 819/5603/14156/20316/21134 | 31850 | |
| baseline | disk | 4 | 590/1319/4456/7537/8149 | 483/1044/3998/7111/7962 | 8061 | |
| baseline | disk | 5 | 766/3572/7045/8847/9147 | 602/2933/6455/8389/8954 | 9110 | |
| e879c4a | disk | 1 | 1548/6128/9175/15532/19305 | 1090/5046/7569/9372/10101 | 18874 | 11620 |
| e879c4a | disk | 2 | 938/7569/15401/49021/55525 | 688/5603/11076/14418/15192 | 52691 | 13710 |
| e879c4a | disk | 3 | 561/1270/3064/4456/4964 | 461/954/2638/4080/4782 | 4882 | 80 |
| e879c4a | disk | 4 | 660/2523/9372/11600/11933 | 524/1876/7635/10813/11534 | 11862 | 680 |
| e879c4a | disk | 5 | 750/5210/7995/9634/10175 | 586/4178/7078/8454/9165 | 9962 | 2420 |

The floor probes ran between the two commits in each round.

| Round | Disk, 3 of 5 | TCP echo | Pipeline, commit | Pipeline, client |
|---|---|---|---|---|
| 1 | 478/936/1777/6315/7214 | 23/110/179/979/2033 | 72/733/2864/9909/33998 | 114/9893/101384/142981/154575 |
| 2 | 401/844/1101/2655/3404 | 19/96/184/1896/5492 | 67/138/333/4834/5716 | 95/220/1255/5181/5752 |
| 3 | 405/907/22179/30295/31255 | 20/108/192/5015/8659 | 66/130/162/265/826 | 93/191/463/1312/2034 |
| 4 | 346/669/901/2661/3478 | 17/66/142/1821/5019 | 67/142/233/501/1079 | 95/227/571/1618/3087 |
| 5 | 378/778/1065/2457/3140 | 19/84/156/1297/2328 | 64/126/163/259/823 | 91/184/264/545/1971 |

## Commit ba06709

Five rounds of the unchanged `peak.toml`, 30 s per run, alternating with the baseline and the probes. All verified, with no
miss, election or hot-path count.

| Commit | Profile | Round | Client | Commit latency | Worst second | Steal, ms |
|---|---|---|---|---|---|---|
| baseline | emulated | 1 | 152/14680/70255/126353/210012 | 86/3080/14942/25166/27134 | 176161 | |
| baseline | emulated | 2 | 134/422/1278/2720/5446 | 82/170/573/1475/2782 | 4456 | |
| baseline | emulated | 3 | 128/283/618/1565/3508 | 81/158/181/283/808 | 3129 | |
| baseline | emulated | 4 | 130/307/823/3064/6773 | 80/160/252/889/1722 | 6128 | |
| baseline | emulated | 5 | 129/278/379/1012/2834 | 81/158/203/232/349 | 2196 | |
| ba06709 | emulated | 1 | 135/328/1507/3260/5509 | 84/167/328/1892/3106 | 4719 | 9930 |
| ba06709 | emulated | 2 | 113/232/328/815/2219 | 73/145/169/185/407 | 1507 | 370 |
| ba06709 | emulated | 3 | 111/236/346/1933/5698 | 72/146/179/852/2311 | 4915 | 190 |
| ba06709 | emulated | 4 | 104/218/320/918/3715 | 69/139/173/422/1104 | 3260 | 80 |
| ba06709 | emulated | 5 | 110/221/287/782/2451 | 74/145/171/196/431 | 2114 | 100 |
| baseline | disk | 1 | 1253/6095/15532/27001/41828 | 909/5145/9634/17170/18516 | 39846 | |
| baseline | disk | 2 | 803/4489/8094/10813/13084 | 635/3867/7274/10027/11670 | 11928 | |
| baseline | disk | 3 | 660/1900/8094/12386/13854 | 537/1532/6685/11403/13354 | 13697 | |
| baseline | disk | 4 | 635/1483/4391/9372/12778 | 524/1188/3670/7930/10834 | 12583 | |
| baseline | disk | 5 | 623/1835/6685/27132/41242 | 512/1393/5112/8126/9549 | 40632 | |
| ba06709 | disk | 1 | 586/1868/4063/9568/12716 | 494/1532/3293/5734/9245 | 11534 | 790 |
| ba06709 | disk | 2 | 549/967/1442/2949/3937 | 467/844/1196/2507/3799 | 3883 | 160 |
| ba06709 | disk | 3 | 549/999/2884/10158/13721 | 465/864/1663/7569/10042 | 12780 | 380 |
| ba06709 | disk | 4 | 514/897/1679/9175/11847 | 444/786/1147/2720/3645 | 10944 | 280 |
| ba06709 | disk | 5 | 594/1032/2900/9765/12753 | 498/860/1663/6292/9280 | 11731 | 260 |

| Round | Disk, 3 of 5 | TCP echo | Pipeline, commit | Pipeline, client |
|---|---|---|---|---|
| 1 | 375/788/1092/4634/7354 | 17/83/156/820/6708 | 68/135/174/434/1535 | 97/198/346/1937/6377 |
| 2 | 367/808/9113/24444/27280 | 21/122/499/5154/8266 | 69/140/182/282/1488 | 98/213/312/958/2073 |
| 3 | 392/822/1043/3584/5901 | 22/117/291/2489/6197 | 67/146/235/917/2947 | 96/227/716/3067/5763 |
| 4 | 352/656/937/3207/5981 | 17/84/151/1588/4231 | 68/136/200/614/6074 | 97/213/386/1615/6363 |
| 5 | 362/715/954/1580/3323 | 19/91/287/6577/11497 | 60/120/162/249/718 | 85/182/256/567/1843 |

In rounds 1, 3, 4 and 5 on `disk`, the generator's lag was 4.9 to 5.8 ms of the slowest requests' latency. A scheduler trace of
another, noisier run had such lags too, and only two preemptions of a generator thread over 1 ms, both under 2.8 ms. So the
virtual CPU probably did not run. The median second's client p99.99 was 1,425 to 3,326.

Later runs of 10 s on 0ea98d7 fell into noisy periods. With 13 and 24 s stolen, `emulated` had 145/3490/10355/18481/23692 and
159/30409/53477/76022/94491. The first ran right after a build, and counted 62 page faults and 55 blocking switches on hot threads.
With 9 and 20 s stolen, `disk` had 1679/8716/21365/25166/29455 and 1925/22282/37487/48497/70296.
With 4.8 and 1.0 s stolen, `emulated` had 133/545/8782/20840/26281 and 111/346/3162/8520/11121. With 11.8 and 0.8 s, `disk` had
889/15991/36700/71303/77808 and 664/4555/11272/14090/14508. The last of each is the published plot.

At 2,000,000/s on `emulated`, release 0.1.0 had a p99 of 709, 15.6 and 14.4 ms, with 4.8% misses in the first run. Commit 30c5ad3,
alternating with it, had 17.0, 11.9 and 2.3 ms, and refused 5.1, 0.1 and 0%.

## Commit a05dbee

Five rounds of `peak.toml`, 30 s per run, alternating with the baseline and the probes. All verified, with no miss, election or
hot-path count. A tracer of page faults and page migrations ran throughout, and saw no fault on a hot thread after startup.

| Commit | Profile | Round | Client | Commit latency | Worst second | Steal, ms |
|---|---|---|---|---|---|---|
| baseline | emulated | 1 | 154/13828/44302/90178/109169 | 88/3097/36438/43516/45678 | 108528 | |
| baseline | emulated | 2 | 123/291/819/17433/26713 | 80/156/274/901/1492 | 25690 | |
| baseline | emulated | 3 | 116/248/442/2359/5432 | 75/136/160/201/434 | 5374 | |
| baseline | emulated | 4 | 125/270/553/1917/5123 | 79/150/181/807/2217 | 4653 | |
| baseline | emulated | 5 | 131/303/668/1663/4218 | 81/146/176/234/399 | 4145 | |
| a05dbee | emulated | 1 | 121/268/651/5210/7279 | 76/141/170/4784/7234 | 7242 | 1180 |
| a05dbee | emulated | 2 | 99/208/404/1589/6144 | 61/123/152/444/1361 | 5145 | 160 |
| a05dbee | emulated | 3 | 96/211/360/4325/9880 | 63/129/174/299/1623 | 9437 | 90 |
| a05dbee | emulated | 4 | 109/234/391/1483/3960 | 70/138/165/231/398 | 3686 | 130 |
| a05dbee | emulated | 5 | 112/220/354/1278/6832 | 72/134/161/236/1457 | 6422 | 140 |
| baseline | disk | 1 | 782/4325/8782/25166/33767 | 610/3604/6947/10289/11941 | 32899 | |
| baseline | disk | 2 | 655/1606/4112/7864/10214 | 537/1270/3342/6947/8712 | 9372 | |
| baseline | disk | 3 | 598/2818/14484/19661/30312 | 490/2146/13435/18350/20566 | 29622 | |
| baseline | disk | 4 | 676/2441/6160/11272/12167 | 541/1794/5407/10617/11668 | 11928 | |
| baseline | disk | 5 | 643/1696/4325/7930/10436 | 528/1393/3588/7209/8274 | 9699 | |
| a05dbee | disk | 1 | 553/1294/2785/4981/8738 | 473/1098/2359/3916/5344 | 7602 | 710 |
| a05dbee | disk | 2 | 664/5112/10617/18350/20206 | 565/4489/9503/17302/18802 | 19136 | 8140 |
| a05dbee | disk | 3 | 545/1483/3326/6029/7285 | 463/1294/2949/5472/6738 | 7045 | 590 |
| a05dbee | disk | 4 | 594/1425/2884/7569/9472 | 510/1245/2490/6586/9136 | 9372 | 740 |
| a05dbee | disk | 5 | 569/1516/3162/4686/7662 | 487/1335/2785/4112/5574 | 7373 | 590 |

| Round | Disk, 3 of 5 | TCP echo | Pipeline, commit | Pipeline, client | Pipeline on the disk, client |
|---|---|---|---|---|---|
| 1 | 339/683/1041/1740/2553 | 19/86/167/1686/6153 | 69/126/172/538/3205 | 96/192/344/2825/6233 | 513/851/1489/3610/6068 |
| 2 | 366/766/1281/3860/5587 | 18/81/161/1670/6176 | 64/121/164/202/492 | 88/184/254/485/1816 | 566/3201/9268/18856/20063 |
| 3 | 347/718/952/1549/2038 | 17/67/197/1625/6077 | 62/110/137/221/1848 | 83/151/202/835/5838 | 535/979/1786/2475/3006 |
| 4 | 380/805/1016/1588/3155 | 18/85/246/1957/10182 | 64/120/151/196/714 | 89/178/244/540/3888 | 588/949/2079/5718/9389 |
| 5 | 386/824/1286/2643/3496 | 17/61/118/380/4990 | 64/116/152/209/1296 | 87/166/234/779/1901 | 463/762/946/1587/6990 |

**The gains in the median that were measured within one run do not show here.** The ratios to the baseline at p50 are 0.87 in both
profiles, against 0.83 and 0.85 for ba06709 on another machine. The p99 on `disk` is 1,483 against 999, and the baseline's is
2,441 against 1,900. Five alternating pairs of 10 s on `disk` could neither show nor exclude a regression, because each run lost
3.4 to 9.1 s to the hypervisor: p99 was 7,078, 7,700, 9,044, 8,258 and 7,569 for 0.1.1, and 7,406, 8,323, 12,780, 8,290 and 6,980
for this commit. That comparison needs repeating on a quiet machine.

A copy of the pipeline probe with the workloads' arrivals and connection skew ran once per case on `emulated`, for a few seconds on a noisy host.
flatlog against the probe, as client p50 / p99 / p99.99: the peak 131/1696/8356 and 109/438/3262; `bursts` 490/1860/5407 and
462/1409/4377; `low-rate` 123/245/364 and 116/244/336.
