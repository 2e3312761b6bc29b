# A user's 65th channel counted toward no audience

**State:** fixed

**Found** by a model-run tester who built a chat app. With the same 20 subscribers and a lowered limit, 2.5 MB took 23.5 s in their first channel and 1.9 s in their 65th.

**Cause.** A user counted for 64 memberships at a seat, so that one account with many devices in every channel could not pass for a crowd and have everyone throttled.

**Fix.** The bound falls on what it was for. At each bridge a user counts once in each of up to 2,000 channels, which is what one device may join, and its further devices 63 times in all.

**Cost.** One account can add one subscriber at each bridge to 2,000 channels. A bridge keeps one more map entry for each membership.

**Tests.** `TestEveryChannelOfTheLargestSidebarCounts`, which failed first, and `TestOneUsersDevicesCountForAboutOneSidebar`.
