// Runs the job queue argv[2] on the URL argv[3]. Each input line adds that many jobs, and prints
// their sum when the workers have finished them.
const readline = require('node:readline');
const { EventEmitter, once } = require('node:events');

// Each function starts workers that call `handleJob`, and returns how to add a job and to stop.
const QUEUES = {
  async 'graphile-worker'(url, handleJob, handleError) {
    const { run, Logger } = require('graphile-worker');
    const runner = await run({
      connectionString: url,
      concurrency: 4,
      pollInterval: 3600000, // Only a notification wakes a worker.
      noHandleSignals: true,
      logger: new Logger(() => (level, message) => level === 'error' && handleError(message)),
      taskList: { ship: async ({ amount }) => handleJob(amount) },
      crontab: '0 4 1 1 * ship',
    });
    return {
      addJob: (amount) => runner.addJob('ship', { amount }, { jobKey: `job ${amount}` }),
      stop: () => runner.stop(),
    };
  },

  async 'pg-boss'(url, handleJob, handleError) {
    const PgBoss = require('pg-boss');
    const boss = new PgBoss(url);
    boss.on('error', handleError);
    await boss.start();
    await boss.createQueue('ship');
    await boss.schedule('ship', '0 4 1 1 *');
    await boss.work('ship', { batchSize: 100, pollingIntervalSeconds: 0.5 },
      async (jobs) => jobs.forEach((job) => handleJob(job.data.amount)));
    return {
      addJob: (amount) => boss.send('ship', { amount }, { singletonKey: `job ${amount}` }),
      async stop() {
        await boss.maintain();
        await boss.stop();
      },
    };
  },
};

async function runQueue(name, url) {
  const events = new EventEmitter();
  const amounts = [];
  const queue = await QUEUES[name](url, (amount) => {
    amounts.push(amount);
    events.emit('job');
  }, (error) => console.error(error));
  let addedCount = 0;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    for (let index = 0; index < Number(line); ++index) {
      await queue.addJob(++addedCount);
    }
    while (amounts.length < addedCount) {
      await once(events, 'job');
    }
    console.log(amounts.reduce((sum, amount) => sum + amount));
  }
  await queue.stop();
}

runQueue(...process.argv.slice(2));
