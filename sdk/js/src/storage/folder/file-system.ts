import { statfs } from "node:fs/promises";

/** Linux's numbers for NFS, SMB, CIFS, SMB2, FUSE, Ceph, 9P, GFS2, OCFS2 and Lustre, which several machines can mount. */
const SHARED_FILE_SYSTEMS = [
  0x6969, 0x517b, 0xff534d42, 0xfe534d42, 0x65735546, 0xc36400, 0x1021997, 0x1161970, 0x7461636f, 0xbd00bd0,
];

export const isShared = async (dir: string) =>
  process.platform === "linux" && SHARED_FILE_SYSTEMS.includes((await statfs(dir)).type);
