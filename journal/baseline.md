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
