// ioredis with its defaults: it watches and reads a balance, and writes it less 30 once a line comes.
const redis = new (require("ioredis"))(Number(process.argv[2]), "127.0.0.1").on("error", () => {});
redis.watch("alice").then(() => redis.get("alice")).then(balance => {
  console.log(balance);
  process.stdin.once("data", async () => {
    console.log(JSON.stringify(await redis.multi().set("alice", balance - 30).exec().catch(error => error.message)));
    process.exit(0);
  });
});
