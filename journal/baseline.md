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
